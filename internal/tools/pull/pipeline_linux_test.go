package pull

import (
	"os"
	"os/exec"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAPipeIsHeldLongerIfAWriterHasExited(t *testing.T) {
	gone := exec.Command("true")
	if err := gone.Run(); err != nil {
		t.Fatal(err)
	}
	notice := func(writers ...int) bool { return (&heldPipe{writers: writers}).notice() == failureNotice }
	must.Equal(t, "with a writer that lives", notice(os.Getpid()), false)
	must.Equal(t, "with one that has exited too", notice(os.Getpid(), gone.Process.Pid), true)
	must.Equal(t, "with none in sight", notice(), true)
}
