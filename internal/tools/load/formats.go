package load

// An archive stores a text file as it is, between headers that can pass for text too. So it is refused by its signature, whatever the options say.

import (
	"archive/tar"
	"bytes"
	"errors"
	"regexp"
	"slices"
)

const (
	tarBlockBytes = 512
	unpack        = " archive: unpack it, and name the files in it"
	recompress    = ": decompress it, or use gzip or zstd"
)

// otherFormats lists kinds of file that people may expect load to read, by their first bytes. No CSV or NDJSON starts with those.
var otherFormats = []struct {
	what       string
	signatures []string
}{
	{"an Excel workbook or a zip archive: save it as CSV, or unpack it", []string{"PK\x03\x04", "PK\x05\x06", "PK\x07\x08"}},
	{"an Excel workbook: save it as CSV", []string{"\xd0\xcf\x11\xe0"}},
	{"Parquet: convert it to NDJSON or CSV", []string{"PAR1\x15"}},
	{"an SQLite database: export its table as CSV", []string{"SQLite format 3\x00"}},
	{"a dump of PostgreSQL: export its table as CSV", []string{"PGDMP\x01"}},
	{"a 7z" + unpack, []string{"7z\xbc\xaf\x27\x1c"}},
	{"a RAR" + unpack, []string{"Rar!\x1a\x07"}},
	{"an ar" + unpack, []string{"!<arch>\n", "!<thin>\n"}},
	{"a cabinet" + unpack, []string{"MSCF\x00\x00\x00\x00"}},
	{"a cpio" + unpack, []string{"\xc7\x71", "\x71\xc7\x00"}},
	{"compressed with xz" + recompress, []string{"\xfd7zXZ\x00"}},
	{"compressed with lz4" + recompress, []string{"\x04\x22\x4d\x18"}},
	{"compressed twice: decompress it once", []string{"\x1f\x8b", "\x28\xb5\x2f\xfd"}},
}

var (
	cpioInASCII = regexp.MustCompile(`^(07070[12][[:xdigit:]]{104}|070707[0-7]{70})`)
	bzip2Start  = regexp.MustCompile(`^BZh[1-9]1AY&SY`)

	errNotText = errors.New("the input is not text in UTF-8, or in UTF-16 with a byte-order mark, plain or compressed with gzip or zstd")
)

// refuseOtherFormat takes the start of an input, after decompression.
func refuseOtherFormat(start []byte) error {
	if what := otherFormat(start); what != "" {
		return errors.New("the input is " + what)
	}
	return nil
}

func otherFormat(start []byte) string {
	switch {
	case isTar(start):
		return "a tar" + unpack
	case cpioInASCII.Match(start):
		return "a cpio" + unpack
	case bzip2Start.Match(start):
		return "compressed with bzip2" + recompress
	}
	for _, format := range otherFormats {
		if slices.ContainsFunc(format.signatures, func(s string) bool { return bytes.HasPrefix(start, []byte(s)) }) {
			return format.what
		}
	}
	return ""
}

// isTar goes by the first header's checksum, since the oldest variant has no signature.
func isTar(start []byte) bool {
	if len(start) < tarBlockBytes {
		return false
	}
	_, err := tar.NewReader(bytes.NewReader(start[:tarBlockBytes])).Next()
	return !errors.Is(err, tar.ErrHeader)
}
