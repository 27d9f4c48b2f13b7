package pull

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestChangesDoNotReplaceACopyThatBeginsWithItsOwnOpColumn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "copy.csv")
	must.Do(os.WriteFile(path, []byte("_op,id,amount\nrefund,1,5\n"), 0o600))
	for flag, job := range map[string]Job{
		"--since":   {Request: client.ExportRequest{Since: "monday"}},
		"--changes": {Changes: &ChangesFile{Path: path}},
	} {
		known.Bug(t, "copy-taken-for-changes", func() error {
			err := job.checkReplaced(path)
			if err == nil {
				return known.Broken("pull %s may write over the copy", flag)
			}
			must.Equal(t, "the refusal of "+flag, err.Error(), errNotChanges(path).Error())
			return nil
		})
	}
}
