//go:build !linux

package export

import "os"

func readNothingAhead(*os.File) {}

func startWriteBack(*os.File, int64, int) {}
