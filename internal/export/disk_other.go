//go:build !linux

package export

import "os"

func writeBack(*os.File, int64, int64) bool { return false }

func readNothingAhead(*os.File) {}

func bytesRead() int64 { return 0 }
