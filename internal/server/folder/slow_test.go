package folder

import (
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestTheIdentityCanBeReadWhileAChangeIsBeingSaved(t *testing.T) {
	f := memberFolder(t)
	must.Do(f.Update(func(id *Identity) {
		id.Node = 3
		read := make(chan Identity, 1)
		go func() { read <- f.Identity() }()
		select {
		case during := <-read:
			must.Equal(t, "the node meanwhile", during.Node, 2)
		case <-time.After(20 * time.Second):
			t.Error("the reader waits for the change")
		}
	}))
	must.Equal(t, "the node afterwards", f.Identity().Node, 3)
}
