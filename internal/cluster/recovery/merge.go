package recovery

import (
	"maps"
	"slices"
)

// Reader returns the first records of an interval of a copy.
type Reader func(c *Copy, start, end string) (Page, error)

// Merge yields in order the records of an interval that any of some copies has. Where several have one, it is the first copy's, unless later says that another's replaces it.
func Merge(read Reader, copies []*Copy, start, end string, later func(a, than []byte) bool, yield func(key string, value []byte) error) error {
	for start < end && len(copies) > 0 {
		records, next := map[string][]byte{}, end
		for _, c := range copies {
			page, err := read(c, start, next)
			if err != nil {
				return err
			}
			next = page.Next
			for i, key := range page.Keys {
				if old, has := records[key]; !has || later(page.Values[i], old) {
					records[key] = page.Values[i]
				}
			}
		}
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if key >= next {
				break
			}
			if err := yield(key, records[key]); err != nil {
				return err
			}
		}
		start = next
	}
	return nil
}
