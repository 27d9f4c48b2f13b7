package recovery

import "github.com/quarrytide/tidemark/internal/base"

// DoubtsSince is the first version at which the meta group's reports say what is in doubt.
const DoubtsSince base.Version = 5

// RefuseOtherRelease returns an error unless the two ends of a [Question] run the same release. Releases differ in what
// they know to doubt, and a merge would take one's silence for proof. A release that names none is 0.5 or earlier.
func RefuseOtherRelease(own, other base.Version, who string) *base.Error {
	if own == other {
		return nil
	}
	age := "an earlier"
	if other > own {
		age = "a later"
	}
	return base.Errorf(base.InUse, "%s runs %s release than another node, and a recovery needs the same one on every running node: "+
		"install the latest on all of them, and ask again", who, age)
}
