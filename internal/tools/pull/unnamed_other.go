//go:build !linux

package pull

import "os"

func createUnnamed() (*os.File, error) { return createAndUnlink() }

// openWatch has nothing to see, since /dev/stdin shares the offset of the standard input here.
type openWatch struct{}

func watchOpens(*os.File) openWatch { return openWatch{} }
func (openWatch) seen() bool        { return false }
func (openWatch) close()            {}
