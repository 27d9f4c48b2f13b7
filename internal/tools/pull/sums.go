package pull

import (
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"hash"
	"io"
	"sync"
)

// Sums are a copy's SHA-256 hashes, in hexadecimal. They are the same for a plain copy, and empty if they were not wanted.
type Sums struct {
	File   string `json:"file"`   // of the bytes as they are stored
	Export string `json:"export"` // of the NDJSON or CSV that they hold
}

// hashes computes [Sums] while a copy is written.
type hashes struct {
	export hash.Hash // nil if no hash is wanted
	file   hash.Hash // nil for a plain copy
}

// hashState lets a later run carry on with [hashes].
type hashState struct {
	Export []byte `json:"export"`
	File   []byte `json:"file,omitempty"`
}

func (j Job) newHashes() *hashes {
	if j.SkipSHA256 {
		return new(hashes)
	} else if j.Container == Plain {
		return &hashes{export: sha256.New()}
	}
	return &hashes{export: sha256.New(), file: sha256.New()}
}

// stateOf returns nil if there is no hash.
func stateOf(h hash.Hash) (state []byte) {
	if h, ok := h.(encoding.BinaryMarshaler); ok {
		state, _ = h.MarshalBinary() // SHA-256's never fails
	}
	return state
}

// restore reports whether there was a state to go on from.
func (h *hashes) restore(state *hashState) bool {
	restored := func(h hash.Hash, state []byte) bool {
		return h == nil || h.(encoding.BinaryUnmarshaler).UnmarshalBinary(state) == nil
	}
	return state != nil && restored(h.export, state.Export) && restored(h.file, state.File)
}

// ofFile returns a writer of the stored bytes that passes them on to w.
func (h *hashes) ofFile(w io.Writer) io.Writer {
	if h.file == nil {
		return w
	}
	return hashingWriter{w, h.file}
}

func (h *hashes) sums() Sums {
	if h.file == nil {
		return Sums{File: hexSum(h.export), Export: hexSum(h.export)}
	}
	return Sums{File: hexSum(h.file), Export: hexSum(h.export)}
}

func hexSum(h hash.Hash) string {
	if h == nil {
		return ""
	}
	return hex.EncodeToString(h.Sum(nil))
}

// hashingWriter hashes on another core while it writes. SHA-256 is about as slow as the rest of a write.
type hashingWriter struct {
	w    io.Writer
	hash hash.Hash
}

func (h hashingWriter) Write(p []byte) (int, error) {
	if len(p) <= atomicBytes { // waking another core would take longer
		h.hash.Write(p)
		return h.w.Write(p)
	}
	var hashing sync.WaitGroup
	defer hashing.Wait()
	hashing.Go(func() { h.hash.Write(p) })
	return h.w.Write(p)
}
