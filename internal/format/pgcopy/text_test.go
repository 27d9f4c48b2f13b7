package pgcopy

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
)

func TestANumericGetsATypeThatHoldsAllOfItsValues(t *testing.T) {
	for _, c := range []struct {
		precision, scale int32
		inKey            bool
		want             string
	}{
		{12, 2, false, "numeric(38, 2)"}, {38, 0, false, "numeric(38, 0)"}, {39, 0, false, "text"}, {5, -2, false, "numeric(38, 0)"}, {37, -2, false, "text"},
		{2, 38, false, "numeric(38, 38)"}, {2, 39, false, "text"}, {18, 0, true, "bigint"}, {19, 0, true, "numeric(38, 0)"},
	} {
		if got := TypeName(ColumnOf("n", 1700, (c.precision<<16|c.scale&0x7ff)+modifierHeader, c.inKey)); got != c.want {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}

func TestTimesThatNoRowHasAreRefused(t *testing.T) {
	for printed, want := range map[string]string{
		"2027-01-05 09:30:00.5+00": "2027-01-05T09:30:00.5Z", "2027-01-05 09:30:00": "2027-01-05T09:30:00Z",
		"infinity": "", "0044-03-15 09:30:00+00 BC": "", "12027-01-05 09:30:00+00": "",
	} {
		got, err := Text(new([]byte), &schema.Column{Type: schema.Timestamp}, []byte(printed))
		if string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%s gives %q and %v", printed, got, err)
		}
	}
}
