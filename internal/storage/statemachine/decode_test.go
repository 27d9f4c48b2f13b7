package statemachine

import (
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

type grownCommand struct {
	Parts []struct {
		Old int
		New int `since:"5"`
	}
}

func (*grownCommand) UnmarshalMsg([]byte) ([]byte, error) { return nil, nil }

func TestAFieldIsUnknownBeforeItsVersion(t *testing.T) {
	encode := func(part any) []byte { return must.Get(msgp.AppendIntf(nil, map[string]any{"Parts": []any{part}})) }
	at4, at5 := DecoderAt[*grownCommand](4), DecoderAt[*grownCommand](5)
	for _, set := range []any{map[string]any{"New": 1}, []any{0, 1}} {
		must.Equal(t, "refused at 4", at4.Check(encode(set)) != nil, true)
		must.Equal(t, "at 5", at5.Check(encode(set)), nil)
	}
	must.Equal(t, "a tuple in which it is not set", at4.Check(encode([]any{1, 0})), nil)
}
