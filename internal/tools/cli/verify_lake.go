package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
	"github.com/quarrytide/tidemark/internal/tools/mirror/lake"
)

// findLake returns the folder of a bucket that a sync has written, or nil.
func findLake(cmd *cobra.Command, location string) (*bucket.Bucket, error) {
	if !bucket.IsURL(location) {
		return nil, nil
	} else if err := bucket.CheckURL(location); err != nil {
		return nil, usageErrorf("%v", err)
	}
	b, err := bucket.Open(cmd.Context(), location)
	if err != nil {
		return nil, err
	}
	if found, err := lake.IsTarget(cmd.Context(), b); !found {
		return nil, err
	}
	return b, nil
}

// runOnLake checks the Delta tables that sync has made.
func (v *verifyCommand) runOnLake(cmd *cobra.Command, b *bucket.Bucket) (err error) {
	if err := refuseEvidence(cmd, b.URL("")); err != nil {
		return err
	}
	copies, mismatch := lake.Verify(cmd.Context(), b)
	if v.json {
		err = printJSON(cmd.OutOrStdout(), struct {
			Target    string        `json:"target"`
			OK        bool          `json:"ok"`
			CheckedBy evidence      `json:"checked_by"`
			Copies    []mirror.Copy `json:"copies"`
		}{b.URL(""), mismatch == nil, bySHA256, copies})
	}
	if mismatch != nil {
		return errors.Join(fmt.Errorf("%s is not a verified copy: %w", b.URL(""), mismatch), err)
	}
	for _, c := range copies {
		if !v.json && err == nil {
			err = printSynced(cmd, c, c.Tables[0])
		}
	}
	return err
}
