package bucket_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/system/bucket"
)

// opensWith opens an empty bucket that refuses some requests as expired, with the credentials that a script prints.
// Unattended commands exit at [bucket.ErrDenied], and try again after [bucket.ErrUnavailable].
func opensWith(t *testing.T, script string, refusals int64) error {
	var requests atomic.Int64
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer := `<ListBucketResult></ListBucketResult>`
		if requests.Add(1) <= refusals {
			w.WriteHeader(http.StatusBadRequest)
			answer = `<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>`
		}
		_, _ = io.WriteString(w, answer)
	}))
	defer store.Close()
	dir := t.TempDir()
	issuer, config := filepath.Join(dir, "issuer"), filepath.Join(dir, "config")
	must.Do(os.WriteFile(issuer, []byte(script), 0o600), os.WriteFile(config, []byte("[default]\ncredential_process = sh "+issuer+"\n"), 0o600))
	(&bucketserver.Server{Endpoint: store.URL}).Setenv(t)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", config)
	_, err := bucket.Open(t.Context(), "s3://books")
	if errors.Is(err, bucket.ErrDenied) {
		return known.Broken("%v", err)
	} else if errors.Is(err, bucket.ErrUnavailable) {
		return nil
	}
	return err
}

func TestCredentialsThatRenewThemselvesAreNotDeniedForGood(t *testing.T) {
	const issue = `echo '{"Version":1,"AccessKeyId":"dummy","SecretAccessKey":"dummy","SessionToken":"dummy","Expiration":"2999-01-01T00:00:00Z"}'`
	must.Do(opensWith(t, issue, 0))
	t.Run("a token has expired by the bucket's clock", func(t *testing.T) {
		known.Bug(t, "commands-give-up", func() error { return opensWith(t, issue, 1) })
	})
	t.Run("the issuer fails once", func(t *testing.T) {
		known.Bug(t, "commands-give-up", func() error { return opensWith(t, `mkdir "$0.failed" 2>/dev/null && exit 1; `+issue, 0) })
	})
}
