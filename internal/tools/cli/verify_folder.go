package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/backup"
	"github.com/quarrytide/tidemark/internal/tools/cli/display"
	"github.com/quarrytide/tidemark/internal/tools/cli/where"
	"github.com/quarrytide/tidemark/internal/tools/pull"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const bySignature evidence = "signature"

// folderVerdict is what verify found in a folder.
type folderVerdict struct {
	Folder    string            `json:"folder"`
	OK        bool              `json:"ok"`
	CheckedBy evidence          `json:"checked_by"`
	Partial   bool              `json:"partial,omitempty"` // a backup that lacks the tables that were down
	Shard     client.Shard      `json:"shard,omitzero"`
	Tables    []client.Manifest `json:"tables,omitempty"`
	Spans     []backup.Span     `json:"spans,omitempty"` // of a continuous backup

	Sources        []client.SourcePosition `json:"sources,omitempty"`
	MissingSources []string                `json:"missing_sources,omitempty"`
}

func (v *verifyCommand) runOnFolder(cmd *cobra.Command, dir string) error {
	if info, err := os.Stat(dir); err != nil {
		return err
	} else if !info.IsDir() {
		return usageErrorf("--public-key checks a folder of Parquet parts, with its %s, but %s is a file", client.ManifestName, dir)
	}
	if !cmd.Flags().Changed("public-key") && backup.IsIn(cmd.Context(), dir) {
		return v.runOnBackup(cmd, dir)
	}
	key, err := readPublicKey(v.publicKey)
	if err != nil {
		return err
	}
	tables, mismatch := pull.VerifyFolder(cmd.Context(), dir, key, v.shard)
	if v.json {
		err = printJSON(cmd.OutOrStdout(), folderVerdict{Folder: dir, OK: mismatch == nil, CheckedBy: bySignature, Shard: v.shard, Tables: tables})
	} else {
		for _, m := range tables {
			_, failure := fmt.Fprintln(cmd.OutOrStdout(), describeSigned(m, v.shard))
			err = errors.Join(err, failure)
		}
	}
	if mismatch != nil {
		return errors.Join(fmt.Errorf("%s is not a verified copy: %w", dir, mismatch), err)
	}
	return err
}

func describeSigned(m client.Manifest, shard client.Shard) string {
	var rows int64
	parts := m.PartsOf(shard)
	for _, p := range parts {
		rows += p.Rows
	}
	text := fmt.Sprintf("%s: OK, %s rows in %d of %d parts at snapshot %s (%s), signed for the key %q",
		m.Table, display.Count(rows), len(parts), len(m.Parts), m.SnapshotTS, display.WallTime(m.SnapshotTime), m.Owner)
	if m.Since != "" {
		text += fmt.Sprintf(", with only the changes since %q", m.Since)
	}
	var conditions []string
	for _, c := range m.Where {
		conditions = append(conditions, where.Describe(c))
	}
	if conditions != nil {
		text += ", where " + strings.Join(conditions, " and ")
	}
	return text
}

// readPublicKey takes a key or the cluster's answer that has it, or the name of a file with either.
func readPublicKey(given string) (key client.PublicKey, _ error) {
	parses := func(text []byte) bool {
		var answer struct {
			Key string `json:"public_key"`
		}
		if json.Unmarshal(text, &answer) == nil {
			text = []byte(answer.Key)
		}
		return key.UnmarshalText(bytes.TrimSpace(text)) == nil
	}
	if given == "" {
		return key, usageError{errors.New("a folder of Parquet parts needs --public-key; check a folder of NDJSON or CSV file by file, with the --sha256 that its manifest.json gives")}
	}
	if parses([]byte(given)) {
		return key, nil
	}
	saved, err := os.ReadFile(given)
	if err == nil {
		saved, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	}
	if err != nil || !parses(saved) {
		return key, usageError{errors.Join(errors.New("a folder needs --public-key, with the 64 hexadecimal digits that 'tidemark public-key' prints, or a file that has them"), err)}
	}
	return key, nil
}
