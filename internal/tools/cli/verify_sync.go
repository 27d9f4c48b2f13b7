package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/mirror/folder"
)

// runOnSynced checks a copy that sync has made. named is as the user gave it.
func (v *verifyCommand) runOnSynced(cmd *cobra.Command, named, dir string) (err error) {
	for _, flag := range []string{"public-key", "shard", "export", "sha256", "checksum", "bytes"} {
		if cmd.Flags().Changed(flag) {
			return usageErrorf("%s is from sync, and is checked by its manifest alone, which is not signed: leave out --%s", named, flag)
		}
	}
	manifest, mismatch := folder.Verify(cmd.Context(), dir)
	if v.json {
		err = printJSON(cmd.OutOrStdout(), struct {
			Folder    string   `json:"folder"`
			OK        bool     `json:"ok"`
			CheckedBy evidence `json:"checked_by"`
			folder.Manifest
		}{named, mismatch == nil, bySHA256, manifest})
	}
	if mismatch != nil {
		return errors.Join(fmt.Errorf("%s is not a verified copy: %w", named, mismatch), err)
	}
	for _, e := range manifest.Tables {
		if !v.json && err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: OK, %s rows at snapshot %s (%s)\n",
				e.Table.Table, display.Count(e.Rows), manifest.SnapshotTS, display.WallTime(manifest.SnapshotTime))
		}
	}
	return err
}
