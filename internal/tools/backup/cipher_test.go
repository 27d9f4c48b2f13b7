package backup

import (
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestEitherKindOfKeyOpensOnlyItsOwnBackups(t *testing.T) {
	classic, hybrid := must.Get(age.GenerateX25519Identity()), must.Get(age.GenerateHybridIdentity()) //nolint:staticcheck // users have both
	pairs := [][2]string{{classic.Recipient().String(), classic.String()}, {hybrid.Recipient().String(), hybrid.String()}}
	for i, pair := range pairs {
		to := must.Get(ParseRecipients([]string{pair[0], pair[0]}))
		own := must.Get(must.Get(ParseIdentities(strings.NewReader("# a comment\n"+pair[1]+"\n"))).opening(to, "b"))
		must.Equal(t, "the secret", string(must.Get(own.unseal(must.Get(to.seal([]byte("secret")))))), "secret")
		_, another := must.Get(ParseIdentities(strings.NewReader(pairs[1-i][1]))).opening(to, "b")
		_, private := ParseRecipients([]string{pair[1]})
		_, cut := ParseIdentities(strings.NewReader(pair[1][:len(pair[1])-1]))
		for _, err := range []error{another, private, cut} {
			if err == nil || strings.Contains(err.Error(), "SECRET") || len(err.Error()) > 200 {
				t.Errorf("a wrong key gives %v", err)
			}
		}
	}
	for _, keys := range [][]string{{""}, {pairs[0][0], pairs[1][0]}} {
		if _, err := ParseRecipients(keys); err == nil {
			t.Errorf("%.80q pass for recipients", keys)
		}
	}
}
