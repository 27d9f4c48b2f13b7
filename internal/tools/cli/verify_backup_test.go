package cli

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestVerifySaysInJSONThatABackupIsPartial(t *testing.T) {
	for snapshot, partial := range map[string]bool{"cluster-backup.1": false, "cluster-backup.partial.1": true} {
		dir := t.TempDir()
		write := func(name, content string) string {
			sum := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
			if err := os.WriteFile(filepath.Join(dir, name), fmt.Appendf(nil, `{"format":1,"sha256":%q,"content":%s}`, sum, content), 0o600); err != nil {
				t.Fatal(err)
			}
			return sum
		}
		write("backup.json", fmt.Sprintf(`{"snapshot":%q,"keys_sha256":%q}`, snapshot, write("keys.json", "{}")))
		var out bytes.Buffer
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		cmd.SetOut(&out)
		if err := (&verifyCommand{clientFlags: &clientFlags{json: true}}).runOnBackup(cmd, dir); err != nil {
			t.Fatal(err)
		}
		must.Equal(t, "whether "+out.String()+" says so", strings.Contains(out.String(), `"partial"`), partial)
	}
}
