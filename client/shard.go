package client

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard is every Nth part of a Parquet export, and is written I/N. Shard 1 begins with the first part, and shard 0 is the same as shard N,
// so N machines may be numbered from 0 or from 1. The zero value has every part.
type Shard struct{ I, N int }

// Has reports whether the shard has the part at an index, which counts from 0.
func (s Shard) Has(index int) bool { return s.N == 0 || (index+1)%s.N == s.I%s.N }

func (s Shard) String() string {
	if s.N == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.I, s.N)
}

// MarshalText implements [encoding.TextMarshaler].
func (s Shard) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Shard) UnmarshalText(text []byte) error {
	before, after, _ := strings.Cut(string(text), "/")
	i, errI := strconv.ParseUint(before, 10, 31)
	n, errN := strconv.ParseUint(after, 10, 31)
	if errI != nil || errN != nil || n == 0 || i > n {
		return fmt.Errorf("a shard is I/N, such as 2/8, where N is at least 1 and I is at most N, not %.100q", text)
	}
	*s = Shard{int(i), int(n)}
	return nil
}

// PartsOf returns the parts that a shard has.
func (m Manifest) PartsOf(s Shard) (parts []ManifestPart) {
	for i, p := range m.Parts {
		if s.Has(i) {
			parts = append(parts, p)
		}
	}
	return parts
}
