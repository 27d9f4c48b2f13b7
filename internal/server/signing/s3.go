package signing

import (
	"encoding/hex"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// S3Secrets returns the secret access key of an export, followed by any other that is accepted.
func (s Signer) S3Secrets(id meta.ExportID) []string {
	secrets := []string{hex.EncodeToString(mac(s.s3Key, id, nil))}
	if s.other != nil {
		secrets = append(secrets, s.other.S3Secrets(id)...)
	}
	return secrets
}
