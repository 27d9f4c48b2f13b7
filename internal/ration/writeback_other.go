//go:build !linux

package ration

import "os"

const canWriteBack = false

func writeBack(*os.File, int64, int) bool { return false }
