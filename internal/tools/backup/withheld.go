package backup

import (
	"encoding/json"
	"fmt"

	"github.com/quarrytide/tidemark/client"
)

// NoteWithheld says which grants a restore does not bring back as they were, and how to give them again.
func NoteWithheld(notify func(string), withheld []client.WithheldGrant) {
	for _, w := range withheld {
		lacks := "its grant"
		if w.Partly {
			lacks = "some columns of its grant"
		}
		grant, _ := json.Marshal(w.Grant) // it came as JSON
		notify(fmt.Sprintf("in this backup, key %q lacks %s %s, which names a column or table that the backup does not have of its source: "+
			"after a restore, let the follower catch up, and give it again with 'tidemark keys update'", w.Key, lacks, grant))
	}
}
