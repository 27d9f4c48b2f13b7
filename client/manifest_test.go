package client_test

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestASignatureCoversAllThatAManifestSays(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := client.PublicKey(private.Public().(ed25519.PublicKey))
	m := client.Manifest{
		Table: "t", Owner: "é<", SnapshotTS: 7, Rows: 3, Parts: []client.ManifestPart{{Name: "a", Rows: 1, SHA256: "aa"}, {Name: "b", Rows: 2, SHA256: "bb"}},
		Where: []client.Condition{{Column: "id", Op: "=", Value: []byte("9007199254740992")}},
	}
	signed := must.Get(m.Sign(private))
	verify := func(key client.PublicKey, replacements ...string) (client.Manifest, error) {
		return client.SignedManifest{Value: []byte(strings.NewReplacer(replacements...).Replace(string(signed.Value)))}.Verify(key)
	}
	must.Equal(t, "in another layout", must.Get(verify(key, `"name":"a","rows":1`, "\"rows\": 1,\r\n\"name\": \"a\"", "é<", `\u00e9\u003c`)), m)
	for _, c := range [][3]string{
		{`"aa"`, `"ab"`, "signature is wrong"},
		{`"7"`, `"8"`, "signature is wrong"},
		{"9007199254740992", "9007199254740993", "signature is wrong"},
		{`"rows":3`, `"rows":3,"later":true`, "signature is wrong"},
		{`"rows":3`, `"rows":3,"rows":4`, "damaged"},
		{`"signature"`, `"Signature"`, "not signed"},
	} {
		if _, err := verify(key, c[0], c[1]); !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("with %s for %s: %v", c[1], c[0], err)
		}
	}
	if _, err := verify(client.PublicKey{1}); !strings.Contains(fmt.Sprint(err), "another cluster's") {
		t.Errorf("with another key: %v", err)
	}
}

func TestShardsShareThePartsWhetherTheyCountFromZeroOrOne(t *testing.T) {
	for text, want := range map[string][]int{"1/3": {0, 3}, "2/3": {1, 4}, "3/3": {2}, "0/3": {2}, "1/1": {0, 1, 2, 3, 4}, "7/9": nil} {
		var shard client.Shard
		var got []int
		must.Do(shard.UnmarshalText([]byte(text)))
		for i := range 5 {
			if shard.Has(i) {
				got = append(got, i)
			}
		}
		must.Equal(t, text, got, want)
	}
	for _, text := range []string{"", "1", "4/3", "0/0", "-1/3", "1/2/3", "a/b"} {
		if err := new(client.Shard).UnmarshalText([]byte(text)); !strings.Contains(fmt.Sprint(err), "a shard is I/N") {
			t.Errorf("%q: %v", text, err)
		}
	}
}
