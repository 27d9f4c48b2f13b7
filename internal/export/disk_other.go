//go:build !linux

package export

import "os"

func readNothingAhead(*os.File) {}
