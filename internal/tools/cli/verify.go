package cli

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/mirror/folder"
	"github.com/quarrytide/tidemark/internal/tools/pull"
	"github.com/spf13/cobra"
)

type verifyCommand struct {
	*clientFlags
	export   string
	checksum string
	sha256   string
	bytes    int64

	publicKey string
	shard     client.Shard
}

// evidence is the strongest thing that a copy was compared with.
type evidence string

const (
	byChecksum evidence = "checksum"
	byDigests  evidence = "digests"
	bySHA256   evidence = "sha256"
)

// verdict is what verify found, beside what it was to find.
type verdict struct {
	File         string   `json:"file"`
	OK           bool     `json:"ok"`
	CheckedBy    evidence `json:"checked_by"`
	Bytes        int64    `json:"bytes"`
	Checksum     string   `json:"checksum"`
	SHA256       string   `json:"sha256"` // of the file as it is stored
	WantBytes    *int64   `json:"expected_bytes,omitempty"`
	WantChecksum string   `json:"expected_checksum,omitempty"`
}

// expectation is what is known of the right copy. Each field may be absent.
type expectation struct {
	bytes    *int64
	checksum string
	sha256   pull.Sums
	instant  string
	pieces   *client.Checker
	frames   *frameChecker
}

func newVerifyCommand() *cobra.Command {
	v := new(verifyCommand)
	cmd := &cobra.Command{
		Use:   "verify FILE (--export ID | --sha256 HEX | --checksum HEX) | verify FOLDER [--public-key KEY] | verify LOCATION [--identity KEY]",
		Short: "Check that a file or a folder is a copy of an export, or a whole backup",
		Long: `Verify reads an NDJSON or CSV copy, plain or compressed with zstd (- is stdin), and
exits with 1 unless it is the export. A Parquet file from pull counts as the NDJSON that its
rows make.

--export checks each piece's digest while the export is active, and afterwards the SHA-256
that pull left with the cluster; with neither, it fails. --sha256 and --checksum need no cluster.
The checksum by itself misses reordered lines, and about one in ten thousand swaps of two values.

With --public-key, it checks a folder of Parquet parts against its manifest.json, and that against
the cluster's signature. That needs no cluster. It fails if a part is missing, altered or added.

A folder that sync or backup wrote needs no flag, and no cluster. It may be in s3://bucket/prefix,
and needs --identity if it is encrypted. For a continuous one, verify lists the spans that it covers.`,
		Example: `  tidemark verify ledger.ndjson --export "$ID"
  tidemark verify ledger.parquet --sha256 "$(jq -r .sha256 pull.json)"
  tidemark verify ledger.csv.zst --checksum 017d8c2a41e09b3f --bytes 12800000000
  tidemark verify lake/ --public-key cluster.pub`,
		Args: exactArgs("FILE"),
		RunE: v.run,
	}
	v.clientFlags = addClientFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&v.export, "export", "", "the export's `ID`")
	flags.StringVar(&v.sha256, "sha256", "", "the file's SHA-256, in `hex`, as pull --json gives it")
	flags.StringVar(&v.checksum, "checksum", "", "the export's checksum, in `hex`")
	flags.Int64Var(&v.bytes, "bytes", 0, "the export's length, to check beside --checksum or --sha256")
	flags.StringVar(&v.publicKey, "public-key", "", "the `key` that 'tidemark public-key' prints, or a file that has it")
	flags.TextVar(&v.shard, "shard", client.Shard{}, "with --public-key, check only the parts of shard `I/N`")
	addIdentityFlag(cmd)
	for _, ofFile := range []string{"export", "sha256", "checksum", "bytes"} {
		cmd.MarkFlagsMutuallyExclusive("public-key", ofFile)
		cmd.MarkFlagsMutuallyExclusive("shard", ofFile)
	}
	cmd.MarkFlagsMutuallyExclusive("export", "checksum")
	cmd.MarkFlagsMutuallyExclusive("export", "bytes")
	return cmd
}

func (v *verifyCommand) run(cmd *cobra.Command, args []string) error {
	if b, err := findLake(cmd, args[0]); err != nil {
		return err
	} else if b != nil {
		return errors.Join(v.runOnLake(cmd, b), v.runOnAnyBackup(cmd, args[0]))
	}
	if bucket.IsURL(args[0]) || cmd.Flags().Changed("identity") {
		return v.runOnBackup(cmd, args[0])
	}
	if dir, synced := folder.Find(args[0]); synced {
		return errors.Join(v.runOnSynced(cmd, args[0], dir), v.runOnAnyBackup(cmd, args[0]))
	}
	if info, err := os.Stat(args[0]); cmd.Flags().Changed("public-key") || err == nil && info.IsDir() {
		return v.runOnFolder(cmd, args[0])
	}
	want, err := v.expectedByFlags(cmd)
	if err != nil {
		return err
	}
	text := io.Discard
	if v.export != "" {
		c, err := v.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		export, err := c.Export(cmd.Context(), v.export)
		if err != nil {
			return err
		}
		if export.Checksum == "" {
			return fmt.Errorf("export %s is %s and has not been measured, so no file is a copy of it", export.ID, export.State)
		}
		want.bytes, want.checksum, want.sha256.Export = &export.Bytes, export.Checksum, export.SHA256
		want.instant = export.SnapshotTS.String()
		switch active := export.State == "active"; {
		case export.Format == "parquet":
			return usageErrorf("export %s is Parquet parts: check their folder, with --public-key", export.ID)
		case export.Encoder != "":
			want.bytes, want.sha256 = &export.TextBytes, pull.Sums{File: cmp.Or(want.sha256.File, export.SHA256)}
			if active {
				want.frames = newFrameChecker(c.Parts(cmd.Context(), export.ID), export.Bytes)
				defer want.frames.stop()
			}
		case active:
			want.pieces = c.NewChecker(cmd.Context(), export)
			defer want.pieces.Close()
			text = want.pieces
		}
	}
	in, done, err := openInput(cmd, args[0])
	if err != nil {
		return err
	}
	defer done()
	if want.frames != nil {
		in = io.TeeReader(in, want.frames)
	}
	got, err := pull.Measure(cmd.Context(), in, text, pull.Wanted{File: v.json || want.sha256.File != "", Export: want.sha256.Export != ""})
	if err != nil {
		return fmt.Errorf("checking %s: %w", args[0], err)
	}
	return v.report(cmd, args[0], got, want)
}

func (v *verifyCommand) expectedByFlags(cmd *cobra.Command) (want expectation, err error) {
	if v.export == "" && v.checksum == "" && v.sha256 == "" {
		return want, usageErrorf("say what to check against: --export ID, --sha256 HEX or --checksum HEX")
	}
	// An empty value is more likely a script's unset variable than a wish for a weaker check.
	if cmd.Flags().Changed("sha256") {
		sum, err := hex.DecodeString(v.sha256)
		if err != nil || len(sum) != sha256.Size {
			return want, usageErrorf("%.100q is not a SHA-256 of 64 hexadecimal digits", v.sha256)
		}
		want.sha256.File = hex.EncodeToString(sum)
	}
	if cmd.Flags().Changed("checksum") {
		sum, err := client.ParseChecksum(v.checksum)
		if err != nil {
			return want, usageError{err}
		}
		want.checksum = client.FormatChecksum(sum)
	}
	if cmd.Flags().Changed("bytes") {
		want.bytes = &v.bytes
	}
	return want, nil
}

func (v *verifyCommand) report(cmd *cobra.Command, file string, got pull.Measurement, want expectation) (err error) {
	mismatch := want.mismatch(got)
	unproven := v.export != "" && want.evidence() == byChecksum
	result := verdict{
		File: file, OK: mismatch == nil && !unproven, CheckedBy: want.evidence(),
		Bytes: got.Bytes, Checksum: client.FormatChecksum(got.Checksum), SHA256: got.SHA256.File,
		WantBytes: want.bytes, WantChecksum: want.checksum,
	}
	if v.json {
		err = printJSON(cmd.OutOrStdout(), result)
	} else if result.OK {
		also := map[evidence]string{byDigests: ", and the right digests", bySHA256: ", and the right SHA-256"}[result.CheckedBy]
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: OK, %s bytes with checksum %s%s\n", file, display.Count(result.Bytes), result.Checksum, also)
	}
	if mismatch != nil {
		return errors.Join(fmt.Errorf("%s is not the export: %w", file, mismatch), err)
	}
	if unproven {
		return errors.Join(fmt.Errorf("%s cannot be verified: the cluster no longer has the digests of all of this export, and only the checksum matches. "+
			"Verify before you confirm progress or delete an export. To accept the checksum alone, pass --checksum %s --bytes %d in place of --export",
			file, want.checksum, *want.bytes), err)
	}
	return err
}

// mismatch returns the first way in which a copy differs, or nil.
func (e expectation) mismatch(got pull.Measurement) error {
	switch checksum := client.FormatChecksum(got.Checksum); {
	case e.bytes != nil && got.Bytes != *e.bytes:
		return fmt.Errorf("it has %d bytes, not %d", got.Bytes, *e.bytes)
	case e.checksum != "" && checksum != e.checksum:
		return fmt.Errorf("its checksum is %s, not %s", checksum, e.checksum)
	case e.sha256.File != "" && got.SHA256.File != e.sha256.File:
		return fmt.Errorf("its SHA-256 is %s, not %s", got.SHA256.File, e.sha256.File)
	case e.sha256.Export != "" && got.SHA256.Export != e.sha256.Export:
		return fmt.Errorf("the SHA-256 of its text is %s, not %s", got.SHA256.Export, e.sha256.Export)
	case e.instant != "" && got.SnapshotTS != "" && got.SnapshotTS != e.instant:
		return fmt.Errorf("its footer gives the snapshot_ts %.40q, not %s", got.SnapshotTS, e.instant)
	case e.frames != nil && e.frames.written != e.frames.size:
		return fmt.Errorf("it has %d compressed bytes, not %d", e.frames.written, e.frames.size)
	case e.pieces != nil:
		return e.pieces.Mismatch()
	}
	return nil
}

func (e expectation) evidence() evidence {
	switch {
	case e.sha256 != pull.Sums{}, e.frames != nil:
		return bySHA256
	case e.pieces != nil && e.pieces.Checked() == *e.bytes:
		return byDigests
	}
	return byChecksum
}
