// Package quick keeps a plain go test of a slow package short. The product does not use it.
package quick

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// Only has just some tests run, unless TIDEMARK_LONG_TESTS is set or -run chooses others. Call it from TestMain, once the flags are parsed.
func Only(tests ...string) {
	if longWanted() {
		return
	}
	fmt.Println("running only", strings.Join(tests, ", ")+": set TIDEMARK_LONG_TESTS=1, or name others with -run")
	must.Do(flag.Set("test.run", "^("+strings.Join(tests, "|")+")$"))
}

// SkipUnlessLong skips a slow test, unless TIDEMARK_LONG_TESTS is set or -run chooses it.
func SkipUnlessLong(t *testing.T) {
	t.Helper()
	if !longWanted() {
		t.Skip("set TIDEMARK_LONG_TESTS=1, or name it with -run")
	}
}

func longWanted() bool {
	return os.Getenv("TIDEMARK_LONG_TESTS") != "" || flag.Lookup("test.run").Value.String() != ""
}
