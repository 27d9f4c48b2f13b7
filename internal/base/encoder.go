package base

import "strings"

// Encoder names a way to turn rows into parts, down to the last byte. It is empty for plain text.
// A release that makes other bytes of the same rows must use a new number, since an export's parts may be made again on any node.
type Encoder string

// The encoders of this release.
const (
	Parquet Encoder = parquetPrefix + "1" // each part is a Parquet file
	Zstd    Encoder = "zstd-1"            // each part is a frame of text, and together they are one file
)

const parquetPrefix = "parquet-"

// IsZero lets an encoding leave an encoder out.
func (e Encoder) IsZero() bool { return e == "" }

// IsParquet reports whether e is any release's encoder of Parquet.
func (e Encoder) IsParquet() bool { return strings.HasPrefix(string(e), parquetPrefix) }

// FormatName returns what users call a format with this encoder, which is also its file extension.
func (e Encoder) FormatName(f Format) string {
	switch {
	case e == "":
		return f.String()
	case e.IsParquet():
		return "parquet"
	}
	return f.String() + ".zst"
}

// ParseExportFormat is the inverse of [Encoder.FormatName]. Parquet comes with NDJSON, whose checksum it has.
func ParseExportFormat(name string) (Format, Encoder, error) {
	for _, f := range []Format{NDJSON, CSV} {
		for _, e := range []Encoder{"", Parquet, Zstd} {
			if e.FormatName(f) == name {
				return f, e, nil
			}
		}
	}
	return 0, "", Errorf(BadRequest, "unknown format %.100q: use ndjson, csv, parquet, ndjson.zst or csv.zst", name)
}
