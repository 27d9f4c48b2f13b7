package e2e

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// nights has scripts make a table with the snapshot monday, and gives them a function for later nights.
const nights = `night() { printf 'id,memo,amount\n1,m,%s\n2,m,%s\n' $2 $3 > rows.csv; tidemark load ledger rows.csv; tidemark snapshots create $1 --tables ledger; } >/dev/null
	echo '{"name":"ledger","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"memo","type":"string"},{"name":"amount","type":"int64"}]}' | tidemark tables create - >/dev/null
	night monday 100 1
`

func TestChangesAreToldOnlyFromAProvedBase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	const told, changed, unproved = "upsert,2,m,2\nEND", "has changed since it was pulled", "nothing proves"
	shell(t, cluster, nil, nights+`printf 'id,memo,amount\n2,m,2\n' > rows.csv; tidemark load ledger rows.csv`)
	// A key of another name sees none of the admin's deliveries.
	stranger := tidemark(t, cluster, "keys", "create", "stranger", "--role", "partner", "--tables", "ledger")
	for name, tc := range map[string]struct {
		form, prepare, want string
		needsLabel          bool
	}{
		"its label":                  {"csv", "pull -o old; forget", told, true},
		"its delivery":               {"csv", "pull -o - > old", told, false},
		"its label, with no SHA-256": {"ndjson", "pull -o old --no-sha256; forget", told, true},
		"another file's label":       {"csv", "pull -o old --columns id; pull -o first; cat first > old", told, false},
		"its manifest":               {"csv", "pull -o d/; mkdir e; cp d/* e; ln -s e/ledger.csv old; forget", told, false},
		"its zstd frames":            {"csv --zstd", "pull -o first; cat first > old; forget", told, false},
		"its Parquet footer":         {"parquet", "pull -o first; cat first > old; forget", told, false},
		"a first night":              {"csv", "touch old", "old is empty, as on a first night", false},

		"cut at a line's end":        {"csv", "pull -o old; head -n 2 old > cut; cat cut > old", changed, true},
		"emptied":                    {"ndjson", "pull -o old; : > old", "is now empty", true},
		"copied in part":             {"ndjson", "pull -o first; head -n 1 first > old", unproved, false},
		"edited":                     {"csv", "pull -o first; sed s/2,m,1/2,m,3/ first > old", unproved, false},
		"only a header":              {"csv", "echo id,memo,amount > old", unproved, false},
		"a delivery with no SHA-256": {"ndjson", "pull -o - --no-sha256 --where id=2 > old", unproved, false},
		"a manifest with no SHA-256": {"csv", "pull -o d/ --no-sha256; mkdir e; cp d/* e; ln -s e/ledger.csv old; forget", unproved, false},
		"forgotten":                  {"csv", "pull -o - > old; forget", unproved, false},
	} {
		t.Run(name, func(t *testing.T) {
			if tc.needsLabel && unix.Setxattr(t.TempDir(), "user.test", []byte("1"), 0) != nil {
				t.Skip("this file system has no extended attributes")
			}
			got := shell(t, cluster, []string{"FORM=" + tc.form, "STRANGER=" + strings.TrimSpace(stranger)}, `
				pull() { tidemark pull ledger --snapshot monday --format $FORM "$@"; }
				forget() { TIDEMARK_KEY=$STRANGER; }
				`+tc.prepare+`
				if tidemark pull ledger --format $FORM -o new --base old --changes changes.csv 2>&1; then cat changes.csv; echo END; else ls new* changes* 2>/dev/null || :; fi`)
			if !strings.Contains(got, tc.want) || strings.Contains(got, "new.part") {
				t.Errorf("got %q, want %q", got, tc.want)
			}
		})
	}
}
