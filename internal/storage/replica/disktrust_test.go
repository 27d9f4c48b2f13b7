package replica

import (
	"testing"
)

func TestARestartNeedsNoConfirmationWithTheDiskTrustThatItInherits(t *testing.T) {
	withRig(t, 3, 3, func(_ *testing.T, r *rig) {
		r.write("k", "k 1")
		r.crash(2)
		r.start(2)
		r.await("its confirmation", r.host(2).Holding("k").Confirmed)
		inheritedTrust := r.host(2).DiskTrust()
		r.crash(2, 3)
		r.start(2)
		r.servesNothing(1, 2)
		r.crash(2)
		r.inheritedTrust = inheritedTrust
		r.start(2)
		r.reads(r.leader("k", 1, 2), "k", "1")
	})
}
