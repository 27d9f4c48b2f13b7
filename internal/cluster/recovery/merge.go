package recovery

import (
	"maps"
	"slices"
)

// Reader returns the first records of an interval of a replica.
type Reader func(c *Replica, start, end string) (Page, error)

// Merge yields in order the records of an interval that any of some replicas has. Where several have one, it is the first replica's, unless later says that another's replaces it.
// A record is shadowed if a bad block may have replaced it, and no replica that has come as far shows otherwise.
func Merge(read Reader, replicas []*Replica, start, end string, later func(a, than []byte) bool, yield func(key string, value []byte, shadowed bool) error) error {
	for start < end && len(replicas) > 0 {
		records, shadowed, next := map[string][]byte{}, map[string]bool{}, end
		for _, c := range replicas {
			page, err := read(c, start, next)
			if err != nil {
				return err
			}
			next = page.Next
			for i, key := range page.Keys {
				if old, has := records[key]; !has || later(page.Values[i], old) {
					records[key] = page.Values[i]
					_, shadowed[key] = slices.BinarySearch(page.Shadowed, key)
				} else if shadowed[key] && compare(*c, *replicas[0]) == 0 && !later(old, page.Values[i]) { // one that lags would not know
					_, shadowed[key] = slices.BinarySearch(page.Shadowed, key)
				}
			}
		}
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if key >= next {
				break
			}
			if err := yield(key, records[key], shadowed[key]); err != nil {
				return err
			}
		}
		start = next
	}
	return nil
}
