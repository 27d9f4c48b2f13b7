//go:build !linux

package export

import "os"

func readNothingAhead(*os.File) {}

func bytesRead() int64 { return 0 }
