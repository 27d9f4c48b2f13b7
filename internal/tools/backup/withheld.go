package backup

import (
	"encoding/json"
	"fmt"

	"github.com/quarrytide/tidemark/client"
)

// noteWithheld says which grants a restore does not bring back as they were, and how to give them again.
func noteWithheld(notify func(string), s client.Settings) {
	for _, w := range s.Withheld {
		lacks := "its grant"
		if w.Partly {
			lacks = "some columns of its grant"
		}
		grant, _ := json.Marshal(w.Grant) // it came as JSON
		notify(fmt.Sprintf("in this backup, key %q lacks %s %s, which names a column or table from after its source's position: "+
			"after a restore, let the follower catch up, and give it again with 'tidemark keys update'", w.Key, lacks, grant))
	}
}
