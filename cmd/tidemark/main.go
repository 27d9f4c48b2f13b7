// Command tidemark runs Tidemark nodes and talks to them.
package main

import (
	"os"

	"github.com/quarrytide/tidemark/internal/tools/cli"
)

func main() { os.Exit(cli.Main()) }
