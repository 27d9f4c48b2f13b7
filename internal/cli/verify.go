package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/pull"
)

type verifyCommand struct {
	*clientFlags
	export   string
	checksum string
	bytes    int64
}

// verdict is what verify found, beside what it was to find.
type verdict struct {
	File         string `json:"file"`
	OK           bool   `json:"ok"`
	Bytes        int64  `json:"bytes"`
	Checksum     string `json:"checksum"`
	WantBytes    *int64 `json:"expected_bytes,omitempty"`
	WantChecksum string `json:"expected_checksum"`
}

func newVerifyCommand() *cobra.Command {
	v := new(verifyCommand)
	cmd := &cobra.Command{
		Use:   "verify FILE (--export ID | --checksum HEX)",
		Short: "Check a copy against its export's length and checksum",
		Long: `Verify reads an NDJSON or CSV copy, plain or compressed with zstd (- is stdin), and
exits with 1 unless it is the export. A Parquet file from pull counts as the NDJSON that its
rows make. --export works after the export has ended too; --checksum needs no cluster.
The checksum does not depend on the order of the lines.`,
		Example: `  tidemark verify ledger.ndjson --export "$ID"
  tidemark verify ledger.csv.zst --checksum 017d8c2a41e09b3f --bytes 12800000000`,
		Args: exactArgs("FILE"),
		RunE: v.run,
	}
	v.clientFlags = addClientFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&v.export, "export", "", "the export's `ID`")
	flags.StringVar(&v.checksum, "checksum", "", "the export's checksum, in `hex`")
	flags.Int64Var(&v.bytes, "bytes", 0, "the export's length, to check beside --checksum")
	cmd.MarkFlagsMutuallyExclusive("export", "checksum")
	cmd.MarkFlagsMutuallyExclusive("export", "bytes")
	return cmd
}

func (v *verifyCommand) run(cmd *cobra.Command, args []string) error {
	result := verdict{File: args[0]}
	var err error
	if result.WantChecksum, result.WantBytes, err = v.expected(cmd); err != nil {
		return err
	}
	in, done, err := openInput(cmd, result.File)
	if err != nil {
		return err
	}
	defer done()
	got, err := measure(cmd.Context(), in)
	if err != nil {
		return fmt.Errorf("reading %s: %w", result.File, err)
	}
	result.Bytes, result.Checksum = got.Bytes, client.FormatChecksum(got.Checksum)

	var mismatch error
	if result.WantBytes != nil && result.Bytes != *result.WantBytes {
		mismatch = fmt.Errorf("%s is not the export: it has %d bytes, not %d", result.File, result.Bytes, *result.WantBytes)
	} else if result.Checksum != result.WantChecksum {
		mismatch = fmt.Errorf("%s is not the export: its checksum is %s, not %s", result.File, result.Checksum, result.WantChecksum)
	}
	if result.OK = mismatch == nil; v.json {
		err = printJSON(cmd.OutOrStdout(), result)
	} else if result.OK {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: OK, %s bytes with checksum %s\n", result.File, count(result.Bytes), result.Checksum)
	}
	return errors.Join(mismatch, err)
}

func measure(ctx context.Context, in io.Reader) (base.Size, error) {
	if file, ok := in.(*os.File); ok {
		if info, err := file.Stat(); err == nil && pull.IsParquet(file, info.Size()) {
			return pull.MeasureParquet(ctx, file, info.Size())
		}
	}
	return pull.Measure(ctx, in)
}

func (v *verifyCommand) expected(cmd *cobra.Command) (checksum string, bytes *int64, err error) {
	if v.export != "" {
		c, err := v.connect()
		if err != nil {
			return "", nil, err
		}
		defer c.Close()
		export, err := c.Export(cmd.Context(), v.export)
		return export.Checksum, &export.Bytes, err
	}
	if v.checksum == "" {
		return "", nil, usageErrorf("say what to check against: --export ID or --checksum HEX")
	}
	sum, err := client.ParseChecksum(v.checksum)
	if err != nil {
		return "", nil, usageError{err}
	}
	if cmd.Flags().Changed("bytes") {
		bytes = &v.bytes
	}
	return client.FormatChecksum(sum), bytes, nil
}
