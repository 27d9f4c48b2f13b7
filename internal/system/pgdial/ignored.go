package pgdial

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// ignoredVariables are those by which libpq decides whom it trusts, and which pgx does not read. Each has the values that ask for nothing more than pgx does.
var ignoredVariables = []struct {
	name     string
	harmless []string
}{
	{"PGSSLCRL", nil},
	{"PGSSLCRLDIR", nil},
	{"PGREQUIREPEER", nil},
	{"PGHOSTADDR", nil},
	{"PGREQUIRESSL", []string{"0"}},
	{"PGGSSENCMODE", []string{"disable", "prefer"}},
	{"PGSSLMINPROTOCOLVERSION", []string{"tlsv1", "tlsv1.1", "tlsv1.2"}},
}

// refuseIgnored fails if the environment has a security setting that a connection would not keep to.
func refuseIgnored(usesTLS bool) error {
	for _, v := range ignoredVariables {
		if value := os.Getenv(v.name); value != "" && !slices.Contains(v.harmless, strings.ToLower(value)) {
			return fmt.Errorf("%s is set, and Tidemark cannot keep to it: unset it for this command", v.name)
		}
	}
	home, _ := os.UserHomeDir() // without one, there is no such file
	list := filepath.Join(home, ".postgresql", "root.crl")
	if _, err := os.Stat(list); usesTLS && home != "" && err == nil {
		return fmt.Errorf("%s lists revoked certificates, and Tidemark cannot check those: give this command another HOME", list)
	}
	return nil
}
