package pull

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
)

func TestPartsCannotTakeTheManifestsName(t *testing.T) {
	job := Job{Request: client.ExportRequest{Table: client.ManifestName}, Container: Parts}
	_, err := ToFolder(t.Context(), t.TempDir()+"/", []Job{job})
	if err == nil || !strings.Contains(err.Error(), "-o FILE.parquet") {
		t.Fatalf("got %v, want the advice to pull one file", err)
	}
}
