package meta

import (
	"encoding/binary"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Account says what a recovery does to transactions. It can be long, so it is a record of its own, and not in the catalog.
type Account struct {
	// Torn has, in order, the commits of several ranges whose writes the recovered range may lack.
	Torn []base.Timestamp
	// Partial says that Torn may lack some of those, all of which are later than After.
	Partial bool
	After   base.Timestamp
	// Unconfirmed has the transactions that it keeps although nobody can tell whether they had committed.
	Unconfirmed []ranges.Unconfirmed
	// Owed has the commits of which it has only the prepared writes.
	Owed []ranges.Verdict
}

// FileAccount records the account of a recovery. That is done before it begins, and again once its sources have stopped.
type FileAccount struct {
	Range   base.Descriptor
	Account Account
}

func accountsOf(table base.TableID) []byte {
	return binary.BigEndian.AppendUint32([]byte(accountSpace), uint32(table))
}

// accountKey leaves out the range's id, so that a plan which is tried again leaves no second record.
func accountKey(d base.Descriptor) string {
	return string(AppendMark(binary.BigEndian.AppendUint32(accountsOf(d.Span.Start.Table()), d.Generation), d.Span))
}

func (m *Machine) fileAccount(f *FileAccount) {
	if !m.Catalog.Purged(f.Range.Span.Start.Table()) {
		m.store.Set(accountKey(f.Range), statemachine.Encode(nil, &f.Account))
	}
}

// AccountOf returns the account of a recovery that has begun. One from before [TrailSince] can vouch for nothing.
func (m *Machine) AccountOf(r Recovery) (a Account) {
	if !m.load(accountKey(r.Range), &a) {
		a.Partial = true
	}
	return a
}

func (m *Machine) dropAccounts(table base.TableID) {
	if m.Format < TrailSince {
		return
	}
	var keys []string
	m.store.Scan(string(accountsOf(table)), string(accountsOf(table+1)), func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	for _, key := range keys {
		m.store.Delete(key)
	}
}
