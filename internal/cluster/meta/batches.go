package meta

import (
	"cmp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
)

// A claim may ask for several exports. They have one owner and one instant, and either all of them are granted or none is.

// Exports returns the exports that a claim asks for.
func (c *Claim) Exports() []*ExportSpec {
	if c.Export == nil {
		return nil
	}
	specs := []*ExportSpec{c.Export}
	for i := range c.With {
		specs = append(specs, &c.With[i])
	}
	return specs
}

// Exports returns the exports that a claim was granted.
func (r *Result) Exports() []Export { return append([]Export{*r.Export}, r.With...) }

// eachExport returns the result that has an export for each of a claim's specs.
func eachExport(c Claim, export func(*ExportSpec) Export) Result {
	result := Result{Export: new(export(c.Export))}
	for i := range c.With {
		result.With = append(result.With, export(&c.With[i]))
	}
	return result
}

func (m *Machine) vetExports(c Claim) (tables []base.TableID, _ *Result) {
	if _, repeated := m.Granted(c.Export.ID); repeated {
		return nil, new(eachExport(c, func(spec *ExportSpec) Export { e, _ := m.Granted(spec.ID); return e }))
	}
	for _, spec := range c.Exports() {
		table, refusal := m.vetExport(spec)
		if refusal != nil {
			return nil, refusal
		}
		tables = append(tables, table)
	}
	slices.Sort(tables)
	return slices.Compact(tables), cmp.Or(m.vetSharing(c), m.checkLimits(c))
}

// WholeTables returns the tables of those of a claim's exports that are neither slices nor changes. The claim has been vetted.
func (m *Machine) WholeTables(c Claim) (tables []base.TableID) {
	for _, spec := range c.Exports() {
		if spec.Since == "" && spec.Slice.IsZero() && m.key(spec.Owner).Granted(spec.Table).IsZero() {
			table, _ := m.vetExport(spec)
			tables = append(tables, table)
		}
	}
	return tables
}

// RecordUnits returns how many exports a claim counts as, for the room that its deliveries will take. Each KiB of a slice counts as one more.
func (m *Machine) RecordUnits(c Claim) (units int) {
	for _, spec := range c.Exports() {
		units += 1 + (&Recipe{Asked: spec.Slice, Granted: m.key(spec.Owner).Granted(spec.Table)}).Msgsize()>>10
	}
	return units
}
