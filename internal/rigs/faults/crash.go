package faults

import (
	"fmt"
	"os"
	"regexp"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// crashLine is what a Go process writes as it crashes.
var crashLine = regexp.MustCompile(`(?m)^(panic: |fatal error: ).*`)

// HiddenCrash returns an error if a node's log shows a crash, which a restart may have hidden from every client.
func HiddenCrash(node *localcluster.Node) error {
	log, err := os.ReadFile(node.Log)
	if line := crashLine.Find(log); line != nil {
		return fmt.Errorf("%s has: %s", node.Log, line)
	}
	return err
}
