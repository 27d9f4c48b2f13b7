package statemachine

// Record is a store key with its value. A nil value stands for a deletion.
type Record struct {
	Key   string
	Value []byte
}

// Records yields some records in order, until yield returns false. Slices are valid only during that call.
type Records func(yield func(key, value []byte) bool) error

// Selection names the records of an interval, or only some of its keys.
type Selection struct {
	Interval
	Keys       []string // in order; nil for all
	Descending bool     // not with Keys
	Most       int      // no more than so many will be read
}

// Under returns the records as some changes leave them. Both must be in the same order.
func (stored Records) Under(changes []Record, descending bool) Records {
	return func(yield func(key, value []byte) bool) error {
		changes, more := changes, true
		yieldChange := func() {
			if c := changes[0]; c.Value != nil {
				more = yield([]byte(c.Key), c.Value)
			}
			changes = changes[1:]
		}
		err := stored(func(key, value []byte) bool {
			for more && len(changes) > 0 && changes[0].Key != string(key) && changes[0].Key > string(key) == descending {
				yieldChange()
			}
			if more && (len(changes) == 0 || changes[0].Key != string(key)) {
				more = yield(key, value)
			}
			return more
		})
		for err == nil && more && len(changes) > 0 {
			yieldChange()
		}
		return err
	}
}
