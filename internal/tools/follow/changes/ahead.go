package changes

// mostReadKeys bounds the memory of an [Ahead].
const mostReadKeys = 1 << 20

// Ahead says which rows of the cluster may be ahead of the stream. After a crash or a copy that is any of them, and later only those that were read from PostgreSQL.
// Without that distinction each row that moved would have to be read too, and a steady flow of them would keep the tables from ever being whole.
type Ahead struct {
	all, until LSN
	read       map[rowKey]bool
}

// NewAhead returns the state in which every row may be ahead up to a position.
func NewAhead(until LSN) Ahead { return Ahead{all: until, until: until} }

// MustRead reports whether the row of a write, in a batch that begins at some position, can only come from PostgreSQL.
func (a *Ahead) MustRead(w *Write, at LSN) bool {
	return w.Kind == Unknown || w.Kind == Move && (at < a.all || at < a.until && a.read[rowKey{w.Table, w.Base}])
}

// NoteRead takes the writes whose rows have been read for a batch that begins at some position, and the position up to which they are ahead.
func (a *Ahead) NoteRead(writes []*Write, at, until LSN) {
	if at >= a.until {
		a.read = nil
	}
	a.until = max(a.until, until)
	if len(a.read) > mostReadKeys {
		*a = NewAhead(a.until)
	}
	if a.read == nil {
		a.read = map[rowKey]bool{}
	}
	for _, w := range writes {
		a.read[rowKey{w.Table, w.Key}] = true
	}
}
