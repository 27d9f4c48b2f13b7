//go:build !linux

package ration

import "os"

const canWriteBack = false

func writeBack(*os.File, int64, int) bool { return false }

// BytesRead returns zero, since the system does not say.
func BytesRead() int64 { return 0 }
