// Package bootfile has files that outlast a process, but not their machine's boot. They are in memory, so no image of a disk brings one back.
package bootfile

import "io"

// File is such a file. One process at a time has it, until that closes it or ends.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}
