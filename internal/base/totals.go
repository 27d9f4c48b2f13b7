package base

// Format is a way of writing rows to an export.
type Format uint8

// The export formats.
const (
	NDJSON Format = iota
	CSV
)

// ParseFormat is the inverse of [Format.String].
func ParseFormat(name string) (Format, error) {
	switch name {
	case "ndjson":
		return NDJSON, nil
	case "csv":
		return CSV, nil
	}
	return 0, Errorf(BadRequest, "unknown format %q: use ndjson or csv", name)
}

// String returns the format's name, which is also its file extension.
func (f Format) String() string { return [...]string{"ndjson", "csv"}[f] }

// Size describes some rendered rows: their length, and the sum of their lines' CRC-32s.
type Size struct {
	Bytes    int64
	Checksum uint64
}

// Totals describe a set of rows. They can be added and subtracted in any order,
// which is what lets an export know its length and checksum without a scan.
type Totals struct {
	Rows int64
	In   [2]Size // indexed by Format
}

// Add adds the rows of o.
func (t *Totals) Add(o Totals) {
	t.Rows += o.Rows
	for f := range t.In {
		t.In[f].Bytes += o.In[f].Bytes
		t.In[f].Checksum += o.In[f].Checksum
	}
}

// Sub takes away the rows of o.
func (t *Totals) Sub(o Totals) {
	t.Rows -= o.Rows
	for f := range t.In {
		t.In[f].Bytes -= o.In[f].Bytes
		t.In[f].Checksum -= o.In[f].Checksum
	}
}
