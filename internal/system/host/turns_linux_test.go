package host

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestGivingWayChangesOnlyTheTimeSlice(t *testing.T) {
	usual, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil || usual.Runtime == 0 || usual.Policy != unix.SCHED_NORMAL {
		t.Skip("this process cannot choose its time slice")
	}
	patient := *usual
	patient.Runtime = uint64(patientSlice)
	GiveWay(true)
	must.Equal(t, "while it gives way", *must.Get(unix.SchedGetAttr(os.Getpid(), 0)), patient)
	GiveWay(false)
	must.Equal(t, "afterwards", *must.Get(unix.SchedGetAttr(os.Getpid(), 0)), *usual)
}
