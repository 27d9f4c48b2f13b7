//go:build !linux

package cache

import "os"

func readNothingAhead(*os.File) {}

func startWriteBack(*os.File, int64, int) {}

func awaitWriteBack(*os.File, int64, int) {}
