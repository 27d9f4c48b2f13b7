// Command tidemark runs Tidemark nodes and talks to them.
package main

import (
	"os"

	"github.com/quarrytide/tidemark/internal/cli"
)

func main() { os.Exit(cli.Main()) }
