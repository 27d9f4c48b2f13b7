package meta

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// Each export that ends leaves a [Delivery] in the store, and an entry in an index by its owner's name. Only its age removes it.
// Both are filed under the export's place, which sorts the newest first.

const (
	// DeliveryLife is how long a delivery is kept after its export ends. The cluster's time never runs fast, so it is at least that.
	DeliveryLife = 35 * 24 * time.Hour
	// Old deliveries are looked for once in each sweepEvery, and at most sweptAtOnce are looked at.
	sweepEvery, sweptAtOnce = time.Minute, 5000
	// scannedAtOnce bounds the records that one page looks at, since commands wait meanwhile.
	scannedAtOnce = 500
)

// Delivery is an export that has ended, with the recipe that the catalog drops then.
type Delivery struct {
	Export Export
	Until  base.Time
}

// DeliveryQuery asks for a page of the active exports and the deliveries, newest first. Each field that is set narrows it.
type DeliveryQuery struct {
	OwnerName string
	Owner     KeyID // goes with OwnerName, which deleted keys may have had too
	Table     string
	Snapshot  string // or a schedule
	// Latest asks only for the last request of each partner's key. The keys then come in the order in which they were made.
	Latest bool
	After  string // the Next of an earlier page
	Limit  int
}

// DeliveryPage answers a query. It may be short, or empty, although Next says that there is more.
type DeliveryPage struct {
	Exports []Export
	Next    string
}

func placeAt(created base.Time) string {
	return string(binary.BigEndian.AppendUint64(nil, ^uint64(created)))
}

func (e *Export) place() string { return placeAt(e.Created) + string(e.ID) }

// pastPlaces is above every place.
var pastPlaces = placeAt(0) + "\xff"

func ownerIndex(name string) string { return deliveryIndexSpace + name + "\x00" }

// recordDelivery takes an export that has just ended, and adds what is known of its download.
func (m *Machine) recordDelivery(e *Export) {
	if m.Format < deliveriesSince {
		return
	}
	if count := find(m.Sent, func(s Sent) bool { return s.ID == e.ID }); count != nil {
		e.Sent = max(e.Sent, count.Bytes)
	}
	e.EndedAt = m.passed
	m.store.Set(deliverySpace+e.place(), statemachine.Encode(nil, &Delivery{*e, m.Now.Add(DeliveryLife)}))
	m.store.Set(ownerIndex(e.OwnerName)+e.place(), []byte{1})
}

// amendDelivery takes in news that comes after its export has ended.
func (m *Machine) amendDelivery(id ExportID, sent int64, verified bool) {
	var d Delivery
	if e, ok := m.Export(id); ok && m.load(deliverySpace+e.place(), &d) && d.Export.note(sent, verified) {
		m.store.Set(deliverySpace+e.place(), statemachine.Encode(nil, &d))
	}
}

// amendSum takes in the SHA-256 of a copy that was finished after its export had ended. The first one stands.
func (m *Machine) amendSum(id ExportID, sum string) {
	e, ok := m.Export(id)
	if m.Format < lateSumsSince || !ok || sum == "" || e.SHA256 != "" {
		return
	}
	e.SHA256 = sum
	m.store.Set(endedExportSpace+id.Stem(), statemachine.Encode(nil, &e))
	if listed := find(m.Catalog.Exports, func(e Export) bool { return e.ID == id }); listed != nil {
		listed.SHA256 = sum
		m.changed()
	}
	var d Delivery
	if m.load(deliverySpace+e.place(), &d) {
		d.Export.SHA256 = sum
		m.store.Set(deliverySpace+e.place(), statemachine.Encode(nil, &d))
	}
}

// note takes in what is reported of a download, and says whether that was news.
func (e *Export) note(sent int64, verified bool) bool {
	wasSent, wasVerified := e.Sent, e.Verified
	e.Sent, e.Verified = max(e.Sent, sent), e.Verified || verified && e.Sized()
	if e.Verified {
		e.Sent = max(e.Sent, e.Size.Bytes) // a count can miss what was sent just before a fault
	}
	return e.Sent != wasSent || e.Verified != wasVerified
}

// countSent keeps the leader's counts. Nodes report some bytes only after their export has ended.
func (m *Machine) countSent(counts []Sent) {
	m.Sent = counts
	listed := index(m.Catalog.Exports, func(e *Export) ExportID { return e.ID })
	for _, count := range counts {
		if e := listed[count.ID]; e == nil || e.Ended != "" {
			m.amendDelivery(count.ID, count.Bytes, false)
		}
	}
}

// sweepDeliveries deletes those that have been kept for long enough. before is the time of the last command.
func (m *Machine) sweepDeliveries(before base.Time) {
	if m.Now/base.Time(sweepEvery) == before/base.Time(sweepEvery) || m.Now <= base.Time(DeliveryLife) {
		return
	}
	for _, place := range m.places(deliverySpace, placeAt(m.Now.Add(-DeliveryLife)), sweptAtOnce) {
		var d Delivery
		m.load(deliverySpace+place, &d)
		if d.Until <= m.Now {
			m.store.Delete(deliverySpace + place)
			m.store.Delete(ownerIndex(d.Export.OwnerName) + place)
		}
	}
}

// places returns the first few places after a given one that have records under a prefix.
func (m *Machine) places(prefix, after string, most int) (places []string) {
	m.store.Scan(prefix+after+"\x00", prefix+max(pastPlaces, after+"\x01"), func(key, _ []byte) bool {
		places = append(places, string(key[len(prefix):]))
		return len(places) < most
	})
	return places
}

// exportsAfter returns the first few exports after a place, active or not, of one owner's name or of all. It also reports whether there may be more.
func (m *Machine) exportsAfter(owner, after string, most int) (exports []Export, more bool) {
	prefix := deliverySpace
	if owner != "" {
		prefix = ownerIndex(owner)
	}
	places, active := m.places(prefix, after, most+1), map[string]*Export{}
	for i := range m.Catalog.Exports {
		if e := &m.Catalog.Exports[i]; e.Ended == "" && e.OwnerName == cmp.Or(owner, e.OwnerName) && e.place() > after {
			places, active[e.place()] = append(places, e.place()), e
		}
	}
	slices.Sort(places)
	bytes := 0
	for _, place := range places {
		if len(exports) == most || bytes >= PageBytes {
			return exports, true
		}
		var d Delivery
		if e := active[place]; e != nil {
			d.Export = *e
		} else {
			m.load(deliverySpace+place, &d)
		}
		exports, bytes = append(exports, d.Export), bytes+d.Msgsize()
	}
	return exports, false
}

// Deliveries answers a query.
func (m *Machine) Deliveries(q DeliveryQuery) (page DeliveryPage) {
	if most := min(max(q.Limit, 1), scannedAtOnce); q.Latest {
		page = m.latestDeliveries(q.After, most)
	} else if exports, more := m.exportsAfter(q.OwnerName, q.After, most); more {
		page = DeliveryPage{exports, exports[len(exports)-1].place()}
	} else {
		page.Exports = exports
	}
	page.Exports = slices.DeleteFunc(page.Exports, func(e Export) bool {
		return e.Owner != cmp.Or(q.Owner, e.Owner) || e.OwnerName != cmp.Or(q.OwnerName, e.OwnerName) ||
			e.TableName != cmp.Or(q.Table, e.TableName) || q.Snapshot != "" && !e.isOfSnapshot(q.Snapshot)
	})
	return page
}

// lastRequest returns the exports that a key made last, all at one time.
func (m *Machine) lastRequest(k *Key) (request []Export) {
	for after, most := "", 4; ; most *= 2 {
		exports, more := m.exportsAfter(k.Name, after, most)
		for _, e := range exports {
			if e.Owner != k.ID || len(request) > 0 && e.Created != request[0].Created {
				return request
			}
			request, after = append(request, e), e.place()
		}
		if !more {
			return request
		}
	}
}

// latestDeliveries returns whole requests, so it may pass its limit. Its cursor is a key's id.
func (m *Machine) latestDeliveries(after string, most int) (page DeliveryPage) {
	const keysAtOnce = 100 // each takes a scan
	keys := 0
	for _, k := range m.Catalog.Keys {
		cursor := string(binary.BigEndian.AppendUint64(nil, uint64(k.ID)))
		if k.Role != Partner || cursor <= after {
			continue
		}
		page.Exports = append(page.Exports, m.lastRequest(&k)...)
		keys++
		if keys == keysAtOnce || len(page.Exports) >= most || sizeOf(page.Exports) >= PageBytes {
			page.Next = cursor
			break
		}
	}
	return page
}
