package pull

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
)

func TestNoTablesFolderTakesTheNameOfTheManifestOrItsWorkFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, ending := range []string{"", ".part", ".PART.lock"} {
		j := Job{Container: Parts}
		j.Request.Table = client.ManifestName + ending
		if err := new(folderRun).makeFolders([]Job{j}); err == nil || !strings.Contains(err.Error(), "the manifest's name") {
			t.Errorf("table %q: got %v, want a refusal that names the cause", j.Request.Table, err)
		}
	}
}
