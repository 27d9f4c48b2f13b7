package statemachine

import "strings"

// CommonShelf begins the keys of history that is filed by bucket first, and then by row. So the versions that end together
// lie together, whatever machine they belong to. It is under the id of the meta group, which keeps no history.
const CommonShelf = HistorySpace + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x00"

// bucketNameBytes is the length of the two timestamps that name a bucket.
const bucketNameBytes = 16

// BucketOf returns the prefix that a key on the common shelf shares with the rest of its bucket.
func BucketOf(key string) (prefix string, ok bool) {
	const n = len(CommonShelf) + bucketNameBytes
	if len(key) < n || !strings.HasPrefix(key, CommonShelf) {
		return "", false
	}
	return key[:n], true
}

// WholeBucket returns the keys of a bucket. A row key begins with its table's id, and no id begins with so high a byte.
func WholeBucket(prefix string) Interval { return Interval{Start: prefix, End: prefix + "\xff"} }

// Releaser is a [Store] that can delete what many machines have released in one step.
type Releaser interface {
	Release(in Interval)
}

// Release deletes records that the machine will never again read, write or count among its intervals. A scan may still find them for a while.
func Release(s Store, in Interval) {
	if r, ok := s.(Releaser); ok {
		r.Release(in)
	} else {
		s.DeleteRange(in.Start, in.End)
	}
}
