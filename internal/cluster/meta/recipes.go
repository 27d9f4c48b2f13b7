package meta

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// The write path keeps totals only of whole tables. An export of anything else has a recipe, and is preparing until some node has measured that.
// The active exports of one instant and recipe share one measurement, which is kept for as long as any of them is.

// maxRecipeBytes bounds the active exports' recipes, since every node holds the whole catalog.
const maxRecipeBytes = 16 << 20

// Recipe is what a measured export makes of its table.
type Recipe struct {
	ID base.RecipeID
	// Granted is what the owner's key may see, and Asked what it wants of that. Both are dropped when the export ends.
	Granted, Asked schema.Slice
	// Changes says that it makes the slice's changes since the export's earlier instant. That instant is in its id.
	Changes bool `msg:",omitempty"`
}

// Select compiles the recipe for its table.
func (r *Recipe) Select(table *schema.Table) (*schema.Selection, error) {
	selection, err := table.Select(r.Granted, r.Asked)
	if err != nil || !r.Changes {
		return selection, err
	}
	return selection.Changes()
}

// Measurement is the size of a recipe's rows at an instant. It follows from those rows alone, so any node may report it.
type Measurement struct {
	TS     base.Timestamp
	Recipe base.RecipeID
	// Sections tile the keys from the first that the recipe may select, unless it has no rows. They are not the table's sections, and their size is bounded.
	Sections Sections
}

func measurementKey(ts base.Timestamp, recipe base.RecipeID) string {
	return string(binary.BigEndian.AppendUint64([]byte(measurementSpace), uint64(ts))) + string(recipe)
}

// RecipeID returns the id of the export's recipe, which is empty for a whole export.
func (e *Export) RecipeID() base.RecipeID {
	if e.Recipe == nil {
		return ""
	}
	return e.Recipe.ID
}

// Unmeasured reports whether the export has a recipe whose rows are not known.
func (e *Export) Unmeasured() bool { return e.Recipe != nil && e.Measured == nil }

// Sized reports whether the export's rows and size are known.
func (e *Export) Sized() bool { return !e.Unmeasured() && (e.Encoder == "" || e.Parts > 0) }

// Preparing reports whether the export waits to be measured, or for its parts.
func (e *Export) Preparing() bool { return e.Ended == "" && !e.Sized() }

// recipeFor returns the recipe of an export of a table, and its selection. Both are nil if the write path has its totals.
func (m *Machine) recipeFor(spec *ExportSpec, table base.TableID, ts base.Timestamp) (_ *Recipe, _ *schema.Selection, err error) {
	r := &Recipe{Asked: spec.Slice, Changes: spec.Since != ""}
	if owner := m.key(spec.Owner); owner != nil {
		if r.Granted, err = m.grantedAt(owner, spec.Table, ts); err != nil {
			return nil, nil, err
		}
	}
	pinned := m.Catalog.Pinned(ts, table)
	counted := pinned == nil || pinned.Unconverted == 0
	if r.Asked.IsZero() && r.Granted.IsZero() && !r.Changes && counted {
		return nil, nil, nil
	}
	selection, err := r.Select(m.pinnedTable(table).SchemaAt(ts))
	if err != nil || selection.IsWhole() && counted {
		return nil, nil, err
	}
	identity := selection.AppendIdentity([]byte(base.TableSpan(table).Start))
	if m.Format >= hiddenConditionsSince && len(r.Granted.Where) > 0 {
		// A shared measurement shows, since its export is active at once. So whether two are shared must not depend on what a hidden condition selects.
		for _, slice := range []schema.Slice{r.Granted, r.Asked} {
			alone, _ := selection.Source().Select(slice) // each has been checked
			identity = alone.AppendIdentity(append(identity, " of "...))
		}
	}
	if earlier, _ := m.earlierSnapshot(spec); earlier != nil {
		if !selection.IsSameIn(m.earlierSelection(spec, table, earlier.TS)) {
			return nil, nil, base.Errorf(base.BadRequest, "the columns of table %q have changed since snapshot %q: take a whole copy, or name only columns that both snapshots have", spec.Table, earlier.Name)
		}
		identity = append(identity, " since "+earlier.TS.String()...)
	}
	sum := sha256.Sum256(identity)
	r.ID = base.RecipeID(sum[:16])
	return r, selection, nil
}

func (m *Machine) vetRecipe(spec *ExportSpec, table base.TableID, ts base.Timestamp) *Result {
	r, _, err := m.recipeFor(spec, table, ts)
	if r == nil {
		if err != nil {
			return &Result{Err: base.AsError(err)}
		}
		return nil
	}
	bytes := r.Msgsize()
	for i := range m.Catalog.Exports {
		if other := m.Catalog.Exports[i].Recipe; other != nil {
			bytes += other.Msgsize()
		}
	}
	if bytes > maxRecipeBytes {
		return new(failure(base.Busy, "the columns and conditions of the active exports are at their limit of %d MiB", maxRecipeBytes>>20))
	}
	return nil
}

// size gives a new export its rows and size, or else its recipe. Its spec has been vetted.
func (m *Machine) size(e *Export, spec *ExportSpec) {
	var selection *schema.Selection
	e.Recipe, selection, _ = m.recipeFor(spec, e.Table, e.TS)
	if e.Recipe == nil {
		e.setSize(m.pinnedTable(e.Table).SchemaAt(e.TS), m.Catalog.Pinned(e.TS, e.Table).Totals)
		return
	}
	if keys := selection.KeySpans(e.Table); len(keys) > 0 {
		m.need(e, keys[0].Start)
	}
	if other := m.Catalog.FindServed(e.hasMeasurementOf); other != nil {
		e.setMeasured(selection, *other.Measured)
	}
}

// shares reports whether e has not ended, and has the same measurement as another export.
func (e *Export) shares(other *Export) bool {
	return e.Ended == "" && e.TS == other.TS && e.RecipeID() == other.RecipeID()
}

func (e *Export) hasMeasurementOf(other *Export) bool {
	return other.shares(e) && other.Measured != nil
}

func (e *Export) setSize(table *schema.Table, rows base.Totals) {
	header := table.Header(e.Format)
	e.Rows, e.Size = rows.Rows, rows.In[e.Format]
	e.Size.Bytes += int64(len(header))
	e.Size.Checksum += schema.Checksum(header)
	if e.Encoder != "" {
		e.TextBytes, e.Size.Bytes = e.Size.Bytes, 0
	}
}

func (e *Export) setMeasured(selection *schema.Selection, rows base.Totals) {
	e.Measured = &rows
	e.setSize(selection.Table(), rows)
}

// sectionStart returns where the table's section that holds a key begins, at an instant. It leaves the table's end as it is.
func (m *Machine) sectionStart(ts base.Timestamp, table base.TableID, key base.Key) base.Key {
	if key == base.TableSpan(table).End {
		return key
	}
	sections := m.Sections(ts, table)
	return sections[sort.Search(len(sections), func(i int) bool { return sections[i].Span.End > key })].Span.Start
}

func (m *Machine) measure(c *Measurement) {
	if m.Catalog.Measure(c) {
		m.store.Set(measurementKey(c.TS, c.Recipe), statemachine.Encode(nil, c.Sections))
		m.changed()
	}
}

// Measure makes the exports active that wait for a measurement, and reports whether there were any. A repeat finds none.
func (c *Catalog) Measure(made *Measurement) bool {
	var totals base.Totals
	for _, s := range made.Sections {
		totals.Add(s.Totals)
	}
	var selection *schema.Selection
	for e := range c.Served {
		if !e.Unmeasured() || e.TS != made.TS || e.Recipe.ID != made.Recipe {
			continue
		}
		if selection == nil {
			selection, _ = e.Recipe.Select(find(c.Stored(), hasID(e.Table)).SchemaAt(e.TS)) // it has been vetted
		}
		e.setMeasured(selection, totals)
	}
	return selection != nil
}

// MeasuredSections returns the sections of a [Measurement], or nil if no active export has it.
func (m *Machine) MeasuredSections(ts base.Timestamp, recipe base.RecipeID) Sections {
	if value := m.store.Get(measurementKey(ts, recipe)); value != nil {
		return decodeSections(value)
	}
	return nil
}

// fileSections returns the sections that tile an active export's file, and the totals of its rows.
func (m *Machine) fileSections(e *Export) (Sections, base.Totals) {
	if e.Recipe == nil {
		return m.Sections(e.TS, e.Table), m.Catalog.Pinned(e.TS, e.Table).Totals
	}
	return m.MeasuredSections(e.TS, e.Recipe.ID), *e.Measured
}

// dropMeasurements deletes the measurements that only some exports, which have just ended, had.
func (m *Machine) dropMeasurements(ended []Export) {
	for i := range ended {
		if e := &ended[i]; e.Measured != nil && m.Catalog.FindServed(func(o *Export) bool { return o.shares(e) }) == nil {
			m.store.Delete(measurementKey(e.TS, e.Recipe.ID))
		}
	}
}
