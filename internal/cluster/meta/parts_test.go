package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func parquetClaim(id ExportID, snapshot string, slice schema.Slice) Claim {
	c := sliceClaim(id, snapshot, slice)
	c.Export.Encoder = base.Parquet
	return c
}

// fourParts have ten bytes each. The third begins within the table's third section.
func fourParts() (parts Parts) {
	keys := []base.Key{base.RowKey(1, nil), base.RowKey(1, []byte("0")), base.RowKey(1, []byte("cc")), base.RowKey(1, []byte("cd")), base.RowKey(2, nil)}
	for i := range 4 {
		parts = append(parts, ExportPart{Extent: base.Extent{Span: base.Span{Start: keys[i], End: keys[i+1]}}, Offset: 10 * int64(i), Bytes: 10})
	}
	return parts
}

func (r *rig) partsReport(of ExportID, from, to int) Command {
	return Command{Parts: &PartsReport{Of: r.exportNamed(of).PartsID(), From: from, Parts: fourParts()[from:to]}}
}

func (r *rig) listed(of ExportID, from, most int) Parts {
	return r.Parts(PartsQuery{Of: r.exportNamed(of).PartsID(), From: from, Most: most})
}

func TestExportsShareAListOfPartsWhileAnyIsActive(t *testing.T) {
	r := newRig(t)
	r.pin(snapshot("s"), parquetClaim("a", "", schema.Slice{}), parquetClaim("other", "", whereID("!=", "1")))
	version := r.Catalog.Version
	r.expect("", r.partsReport("a", 0, 2))
	must.Equal(t, "the catalog's version, after some parts", r.Catalog.Version, version)
	must.Equal(t, "preparing", r.exportNamed("a").Preparing(), true)
	r.expect(base.Unavailable, Command{Confirm: &Confirm{ID: "a", Offset: 10}})
	r.expect("", Command{Claim: new(parquetClaim("b", "s", schema.Slice{}))})
	r.restart()
	r.expect("", r.partsReport("a", 2, 4))
	r.expect("", Command{Claim: new(parquetClaim("c", "s", schema.Slice{}))})
	for _, id := range []ExportID{"a", "b", "c"} {
		e := r.exportNamed(id)
		must.Equal(t, "parts, bytes and text", []int64{int64(e.Parts), e.Size.Bytes, e.TextBytes}, []int64{4, 40, 300})
		must.Equal(t, "the list", r.listed(id, 0, 9), fourParts())
		must.Equal(t, "its middle", r.listed(id, 1, 2), fourParts()[1:3])
		r.expect("", end(id))
	}
	r.expect("", r.partsReport("a", 0, 4))
	must.Equal(t, "parts at the end", len(r.listed("a", 0, 9)), 0)

	r.expect("", measurement(*r.exportNamed("other")))
	must.Equal(t, "a measured slice is preparing", r.exportNamed("other").Preparing(), true)
	r.expect("", r.partsReport("other", 0, 1))
	r.expect("", end("other"))
	must.Equal(t, "parts of an export that never was active", len(r.listed("other", 0, 9)), 0)
}

func TestTheFirstReportOfAPartStandsAndNoneLeavesAGap(t *testing.T) {
	r := newRig(t)
	r.pin(parquetClaim("a", "", schema.Slice{}))
	r.expect(base.Conflict, r.partsReport("a", 1, 4))
	r.expect("", r.partsReport("a", 0, 2))
	r.expect(base.Conflict, r.partsReport("a", 3, 4))
	shifted := r.partsReport("a", 2, 4)
	shifted.Parts.Parts[0].Offset++
	r.expect(base.Conflict, shifted)
	for _, to := range []int{2, 4} {
		rival := r.partsReport("a", 1, to)
		rival.Parts.Parts[0].SHA256[0]++
		r.expect("", rival)
	}
	must.Equal(t, "the list", r.listed("a", 0, 9), fourParts())
}

func TestProgressThroughPartsReleasesTheTablesSections(t *testing.T) {
	r := newRig(t)
	ts := r.pin(parquetClaim("a", "", schema.Slice{}))
	r.expect("", r.partsReport("a", 0, 4))
	for i, held := range []string{"####", "..##", "..##", "...."} {
		r.expect("", Command{Confirm: &Confirm{ID: "a", Offset: []int64{19, 20, 39, 40}[i]}})
		r.wantHeld(ts, held)
	}
}

func TestSlicesWithEqualTotalsHaveOtherNamesForTheirParts(t *testing.T) {
	for format, alike := range map[base.Version]bool{partsHashSince - 1: true, partsHashSince: false} {
		r := newRig(t)
		r.Format = format
		r.pin(snapshot("s"), parquetClaim("a", "", whereID("!=", "1")), parquetClaim("b", "", whereID("!=", "2")))
		for _, id := range []ExportID{"a", "b"} {
			r.expect("", measurement(*r.exportNamed(id)))
			r.expect("", r.partsReport(id, 0, 4))
		}
		r.expect("", Command{Claim: new(parquetClaim("again", "s", whereID("!=", "1")))})
		a, b := r.exportNamed("a"), r.exportNamed("b")
		must.Equal(t, "their totals", a.Size, b.Size)
		must.Equal(t, "their names are alike", a.PartName(0) == b.PartName(0), alike)
		must.Equal(t, "the name in another export of one slice", r.exportNamed("again").PartName(0), a.PartName(0))
	}
}

func TestOnlyAPartsOwnNameGivesItsNumber(t *testing.T) {
	e := Export{TS: 77, Encoder: base.Parquet, Size: base.Size{Checksum: 0xab}}
	for name, want := range map[string]bool{
		"part-0000089-77-000000ab.parquet": true, "part-89-77-000000ab.parquet": false, "part-0000089-78-000000ab.parquet": false,
		"part--000089-77-000000ab.parquet": false, "part-9223372036854775807-77-000000ab.parquet": false, "": false,
	} {
		number, ok := e.PartNumber(name)
		must.Equal(t, name, ok, want)
		must.Equal(t, name+" has the right number", !ok || number == 89, true)
	}
}
