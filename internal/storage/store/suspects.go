package store

import (
	"encoding/binary"
	"regexp"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// suspectBlocks are those in which Pebble has found a wrong checksum. It would search each for a flipped bit at every read,
// which takes tens of milliseconds, and a bad block can hide thousands of keys. So they are checked before it gets them.
// A nil one remembers none.
type suspectBlocks struct{ places sync.Map }

type blockPlace struct {
	path           string
	offset, length int64 // with the trailer
}

// wrongChecksum matches the only place in which Pebble names the block.
var wrongChecksum = regexp.MustCompile(`block (\d+)/(\d+): crc32c checksum mismatch`)

func (s *suspectBlocks) note(path string, err error) {
	if found := wrongChecksum.FindStringSubmatch(err.Error()); s != nil && found != nil {
		offset, _ := strconv.ParseInt(found[1], 10, 64) // they are digits
		length, _ := strconv.ParseInt(found[2], 10, 64)
		s.places.Store(blockPlace{path, offset, length + block.TrailerLen}, nil)
	}
}

// isStillBad reports whether what has been read is a suspect, with a wrong checksum again.
func (s *suspectBlocks) isStillBad(path string, offset int64, read []byte) bool {
	if s == nil {
		return false
	}
	if _, suspect := s.places.Load(blockPlace{path, offset, int64(len(read))}); !suspect {
		return false
	}
	summer, end := block.Checksummer{Type: block.ChecksumTypeCRC32c}, len(read)-block.TrailerLen
	return summer.Checksum(read[:end], read[end]) != binary.LittleEndian.Uint32(read[end+1:])
}
