package filelock

import (
	"os"
	"os/exec"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAChildKeepsALockUnlessItIsTakenBack(t *testing.T) {
	for _, takeBack := range []bool{false, true} {
		dir := t.TempDir()
		var first, second Lock
		must.Equal(t, "the first gets it", first.Take(dir+"/lock"), true)
		must.Equal(t, "the second gets it too", second.try(dir+"/lock"), false)
		second.Release()

		end := must.Get(first.Lend())
		child := exec.Command("cat")
		input := must.Get(child.StdinPipe())
		must.Do(child.Start())
		end(takeBack)
		first.Release()
		must.Equal(t, "the second gets it beside the child", second.try(dir+"/lock"), takeBack)

		must.Do(input.Close(), child.Wait())
		must.Equal(t, "the second gets it after the child", second.Take(dir+"/lock"), true)
		second.Release()
		must.Equal(t, "the files that are left", len(must.Get(os.ReadDir(dir))), 0)
	}
}
