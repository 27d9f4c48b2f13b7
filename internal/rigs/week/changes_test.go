package week

import (
	"fmt"
	"testing"
)

// A second table follows the first by its changes alone, in each form in which pull gives them.
func TestLoadAppliesChangesInEveryFormat(t *testing.T) {
	r := newRig(t, 1, 3000)
	r.snapshot("monday")
	r.trade()
	r.snapshot("tuesday")
	admin := fmt.Sprintf("export TIDEMARK_URL=%s TIDEMARK_KEY=%s\n", r.cluster.URLs()[0], r.cluster.AdminKey())
	r.shell(admin + `tidemark pull accounts --snapshot monday -o monday.csv; tidemark pull accounts --snapshot tuesday -o tuesday.csv
		tidemark tables show accounts --json > definition.json
		for ending in csv ndjson csv.zst ndjson.zst parquet; do tidemark pull accounts --since monday --snapshot tuesday -o changes.$ending; done
		tidemark pull accounts --since monday --snapshot tuesday -o parts/ --format parquet
		tidemark pull accounts --snapshot tuesday --base monday.csv -o new.csv --changes compared.csv
		for files in changes.* compared.csv 'parts/accounts/*.parquet'; do
			tidemark load follower monday.csv --definition definition.json --replace
			tidemark load follower $files --changes
			tidemark pull follower -o - --format csv | cmp - tuesday.csv
			tidemark load follower $files $files --changes
			tidemark pull follower -o - --format csv | cmp - tuesday.csv
		done
		tidemark pull accounts --snapshot monday --base tuesday.csv -o old.csv --changes back.csv
		mv back.csv renamed.csv
		tidemark load follower renamed.csv --changes
		tidemark load follower new.csv --replace
		tidemark pull accounts --base tuesday.csv -o now.csv --changes none.csv
		tidemark load follower none.csv --changes
		for late in changes.* compared.csv renamed.csv 'parts/accounts/*.parquet'; do
			(tidemark load follower $late --changes 2>&1 || true) | grep 'but the table is accounts at' > /dev/null
		done
		tidemark pull follower -o - --format csv | cmp - tuesday.csv`)
}

func TestLoadAppliesChangesOnlyToTheirOwnSlice(t *testing.T) {
	r := newRig(t, 1, 100)
	r.snapshot("monday")
	r.trade()
	r.snapshot("tuesday")
	admin := fmt.Sprintf("export TIDEMARK_URL=%s TIDEMARK_KEY=%s\n", r.cluster.URLs()[0], r.cluster.AdminKey())
	r.shell(admin + `tidemark tables show accounts --json > definition.json
		for last in 50 60; do
			take="tidemark pull accounts --where id<$last"
			$take --snapshot monday -o $last.csv
			$take --since monday --snapshot tuesday -o $last-changes.csv
			$take --since monday --snapshot tuesday -o $last/ --format parquet
			$take --snapshot tuesday --base $last.csv -o $last-new.csv --changes $last-compared.csv
		done
		tidemark pull accounts --since monday --snapshot tuesday -o all.csv
		for files in -changes.csv -compared.csv '/accounts/*.parquet'; do
			tidemark load follower 50.csv --definition definition.json --replace
			for other in 60$files all.csv; do
				(tidemark load follower $other --changes 2>&1 || true) | grep 'but the table is accounts (slice' > /dev/null
			done
			tidemark load follower 50$files --changes
			tidemark pull follower -o - --format csv | cmp - 50-new.csv
		done`)
}
