package cli

import (
	"io"
	"os"

	"github.com/spf13/cobra"
)

// openInput opens a file, or stdin for "-". Stdin comes unwrapped, since it may be a file that can seek.
func openInput(cmd *cobra.Command, path string) (in io.Reader, done func(), err error) {
	if path == "-" {
		return cmd.InOrStdin(), func() {}, nil
	}
	file, err := os.Open(path)
	return file, func() { file.Close() }, err
}
