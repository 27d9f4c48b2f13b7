package ranges

// Logged reports whether the row will come from the log alone. The glance may then follow the confirmation.
func (g Glance) Logged() bool { return !g.found }
