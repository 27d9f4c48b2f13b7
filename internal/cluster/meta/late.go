package meta

import (
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// tooLate is the refusal of a duplicate that took too long to come. It has changed nothing.
func tooLate(why string) *base.Error {
	return base.Errorf(base.Conflict, "%s: send it again, with the present time if it has %s", why, base.SentHeader)
}

// Overdue refuses a request that is too old to be carried out.
func Overdue(sent, now base.Time) *base.Error {
	if now.Sub(sent) > base.RequestLifetime {
		return tooLate("the request took too long to arrive")
	}
	return nil
}

// Superseded refuses a request that may be meant for an earlier table of a name. succeeded is as in [Table].
func Superseded(table string, succeeded, sent base.Time) *base.Error {
	if succeeded > max(sent, 0) {
		return base.Errorf(base.Conflict, "table %q was created again after this request was sent: if it is meant for the new table, "+
			"send it again, with the present time if it has %s", table, base.SentHeader)
	}
	return nil
}

// supersededIn is [Superseded] for the tables that a request names. o may be nil.
func (m *Machine) supersededIn(names []string, o *Origin) *Result {
	if m.Format < lateRequestsSince || o == nil {
		return nil
	}
	for i := range m.Catalog.Tables {
		t := &m.Catalog.Tables[i]
		if refusal := Superseded(t.Definition.Name, t.Succeeded, o.Sent); refusal != nil && slices.Contains(names, t.Definition.Name) {
			return &Result{Err: refusal}
		}
	}
	return nil
}

// tablesNamed returns the tables that a command grants, schedules or replaces.
func (c *Command) tablesNamed() (names []string) {
	var key Key
	switch {
	case c.CreateKey != nil:
		key = *c.CreateKey
	case c.ChangeKey != nil:
		set(&key.Tables, c.ChangeKey.Tables)
		set(&key.Grants, c.ChangeKey.Grants)
	case c.CreateSchedule != nil:
		return c.CreateSchedule.Tables
	case c.BeginLoad != nil:
		return []string{c.BeginLoad.Definition.Name}
	case c.BeginRestore != nil:
		for _, t := range c.BeginRestore.Tables {
			names = append(names, t.Name)
		}
	}
	for _, g := range key.Grants {
		names = append(names, g.Table)
	}
	return append(names, key.Tables...)
}

// recalled is the date of a [Recall].
const recalled = base.Time(-2 * base.RequestLifetime)

// Recall returns a command that gets the recorded outcome of a request. It is overdue, and so gets [base.Conflict] if there is none.
func Recall(o Origin) Command {
	o.Sent = recalled
	return Command{Origin: &o}
}
