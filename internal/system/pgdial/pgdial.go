// Package pgdial reads the URL of a PostgreSQL server, and tells the failures that may pass from those that need a person.
package pgdial

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const connectTimeout = 20 * time.Second

// PassingCodes are the error codes, or their classes, of broken connections, deadlocks, too many connections, and a server that is stopping or starting.
var PassingCodes = []string{"08", "40", "53300", "57P01", "57P02", "57P03", "57P05"}

// HasCode reports whether the server has answered with one of some error codes, or with a code of one of some classes.
func HasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(refusal.Code, code) })
}

// Parse returns errors that have nothing of the URL, since a password may be anywhere in a malformed one.
func Parse(location, application string) (*pgx.ConnConfig, error) {
	const advice = "write it as postgres://USER@HOST:PORT/DATABASE?sslmode=verify-full, with such characters as @, / and # percent-encoded"
	_, rest, _ := strings.Cut(location, "://")
	// Such an @ may end a password that has one of these characters, and whose parts would be printed as a port and a database.
	if end := strings.IndexAny(rest, "/?#"); end >= 0 && strings.Contains(rest[end:], "@") {
		return nil, errors.New("the URL of PostgreSQL has an @ after its host: " + advice)
	}
	config, err := pgx.ParseConfig(location)
	if err != nil {
		return nil, errors.New("the URL of PostgreSQL cannot be read, or names a file that cannot: " + advice)
	}
	usesTLS := config.TLSConfig != nil || slices.ContainsFunc(config.Fallbacks, func(f *pgconn.FallbackConfig) bool { return f.TLSConfig != nil })
	if err := refuseIgnored(usesTLS); err != nil {
		return nil, err
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	if config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = application
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTimeout
	}
	return config, nil
}

// Unreachable reports whether a failure to connect may pass.
func Unreachable(err error) bool {
	_, answered := errors.AsType[*pgconn.PgError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, ofNetwork := errors.AsType[net.Error](err)
	return HasCode(err, PassingCodes...) || !answered && !untrusted && (ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF))
}
