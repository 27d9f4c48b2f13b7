package history

import "slices"

// Change is an admin's creation or deletion, with every try. All of them have one Idempotency-Key.
//
// One client owns each name, and creates and deletes it in turn. So every creation must find the name free, and every
// deletion must find it in use. Any other answer shows that an earlier change was applied again, or was lost.
type Change struct {
	Name    string
	Creates bool `json:",omitempty"`
	// Secret says that the answer to a creation is given only once, as a key's is.
	Secret bool `json:",omitempty"`
	// Repeat says that the change was answered before, and that the name has been changed since.
	Repeat bool `json:",omitempty"`
	Tries  []Call
}

func (c *checker) checkChange(change *Change) {
	c.Changes++
	earlier, last := change.Tries[:len(change.Tries)-1], change.Tries[len(change.Tries)-1]
	want := 204
	switch {
	case change.Secret && change.Repeat:
		want = 409
	case change.Secret && last.Status == 409 && slices.ContainsFunc(earlier, Call.InDoubt):
		want = 409 // the answer with the secret may have been lost
	case change.Creates:
		want = 201
	}
	switch {
	case !last.Final():
		c.broke(Progress, "never settled: %+v", *change)
	case last.Status != want || want == 409 && last.Code != "already_exists":
		c.broke(ChangesOnce, "%d was due to %+v", want, *change)
	}
}
