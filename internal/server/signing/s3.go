package signing

import (
	"encoding/hex"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// S3AccessKey returns the id of an export's access key, for the holder of a secret.
func S3AccessKey(id meta.ExportID, holder meta.SecretID) string {
	return withHolder(string(id), holder)
}

// ParseS3AccessKey is the inverse of [S3AccessKey].
func ParseS3AccessKey(accessKey string) (meta.ExportID, meta.SecretID) {
	id, holder := cutHolder(accessKey)
	return meta.ExportID(id), holder
}

// S3Secrets returns the secret of such an access key, followed by any other that is accepted.
func (s Signer) S3Secrets(id meta.ExportID, holder meta.SecretID) []string {
	secrets := []string{hex.EncodeToString(mac(keyFor(s.s3Key, holder), id, nil))}
	if s.other != nil {
		secrets = append(secrets, s.other.S3Secrets(id, holder)...)
	}
	return secrets
}
