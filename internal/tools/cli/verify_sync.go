package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/mirror/folder"
)

// runOnSynced checks a copy that sync has made. named is as the user gave it.
func (v *verifyCommand) runOnSynced(cmd *cobra.Command, named, dir string) (err error) {
	if err := refuseEvidence(cmd, named); err != nil {
		return err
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
			err = printSynced(cmd, manifest.Copy, e.Table)
		}
	}
	return err
}

func refuseEvidence(cmd *cobra.Command, named string) error {
	for _, flag := range []string{"public-key", "shard", "export", "sha256", "checksum", "bytes"} {
		if cmd.Flags().Changed(flag) {
			return usageErrorf("%s is from sync, and is checked by its manifest alone, which is not signed: leave out --%s", named, flag)
		}
	}
	return nil
}

func printSynced(cmd *cobra.Command, c mirror.Copy, t mirror.Table) error {
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s: OK, %s rows at snapshot %s (%s)\n", t.Table, display.Count(t.Rows), c.SnapshotTS, display.WallTime(c.SnapshotTime))
	return err
}
