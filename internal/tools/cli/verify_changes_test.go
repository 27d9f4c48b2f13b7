package cli

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/client"
)

func TestVerifiedChangesDoNotPassForAWholeCopy(t *testing.T) {
	if text := describeSigned(client.Manifest{Table: "ledger", Since: "monday"}, client.Shard{}); !strings.HasSuffix(text, `with only the changes since "monday"`) {
		t.Errorf("verify prints %q", text)
	}
}
