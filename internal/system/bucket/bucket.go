// Package bucket reaches S3, and the stores that speak its protocol. Credentials, the region and the endpoint come from AWS's usual variables and files.
//
// Each request is repeated some times if it fails or stalls, and the call then returns [ErrUnavailable]. A write that has failed may have taken effect,
// and may even do so later. An object is never seen in part, and the store checks each upload against its MD5.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
)

const (
	scheme = "s3://"
	// attempts is how often a request is sent, unless AWS's settings give a number. The pauses between them come to about 10 s.
	attempts     = 6
	longestPause = 4 * time.Second
	// defaultStall is how long a request may go without a byte moving.
	defaultStall = 30 * time.Second
)

// Bucket is a folder in a bucket. Objects are named from there. It is safe for concurrent use.
type Bucket struct {
	*store
	prefix string // empty, or ends in a slash
}

// store is what a Bucket shares with its subfolders.
type store struct {
	client *s3.Client
	name   *string
	// probe is the key of the object by which the store's conditions are tried, and conditional says that they have held.
	probe       string
	conditional atomic.Bool
}

// Option changes how a bucket is reached.
type Option func(*patience)

type patience struct{ stall, longestPause time.Duration }

// Impatient has requests given up after a shorter stall, and repeated at once.
func Impatient(stall time.Duration) Option {
	return func(p *patience) { *p = patience{stall, time.Millisecond} }
}

// IsURL reports whether a location is in a bucket.
func IsURL(location string) bool {
	return len(location) >= len(scheme) && strings.EqualFold(location[:len(scheme)], scheme)
}

// CheckURL returns what is wrong with the way that a location is written.
func CheckURL(location string) error {
	_, _, err := split(location)
	return err
}

// split returns the bucket and the prefix of a location. As in AWS's own commands, nothing in it is escaped.
func split(location string) (name, prefix string, _ error) {
	if IsURL(location) {
		name, prefix, _ = strings.Cut(strings.TrimRight(location[len(scheme):], "/")+"/", "/")
	}
	if name == "" || strings.ContainsAny(name, ":@?# ") { // it may hold a secret, so it is not repeated
		return "", "", errors.New("a bucket is written s3://BUCKET/PREFIX, and its credentials and endpoint come from AWS's variables and files")
	}
	for part := range strings.SplitSeq(strings.TrimSuffix(prefix, "/"), "/") {
		if prefix != "" && (part == "" || part == "." || part == "..") {
			return "", "", fmt.Errorf("%s has a part that is empty, . or .., which stores and readers take differently", location)
		}
	}
	return name, prefix, nil
}

// Open checks that s3://bucket/prefix can be listed. The bucket must exist.
func Open(ctx context.Context, location string, options ...Option) (*Bucket, error) {
	name, prefix, err := split(location)
	if err != nil {
		return nil, err
	}
	p := patience{defaultStall, longestPause}
	for _, option := range options {
		option(&p)
	}
	settings, err := config.LoadDefaultConfig(ctx, config.WithLogger(logging.Nop{}), config.WithDefaultRegion("us-east-1"))
	if err != nil {
		return nil, fmt.Errorf("reading AWS's settings: %w", err)
	}
	settings.HTTPClient = watchdog{cmp.Or[aws.HTTPClient](settings.HTTPClient, awshttp.NewBuildableClient()), p.stall}
	if err := findCredentials(ctx, settings.Credentials); err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	b := &Bucket{&store{client: newClient(settings, p), name: &name, probe: prefix + probeName}, prefix}
	err = b.greet(ctx)
	if region := regionIn(err); region != "" && region != settings.Region {
		settings.Region = region
		b.client = newClient(settings, p)
		err = b.greet(ctx)
	}
	if err != nil {
		return nil, b.explain(ctx, "opening", "", err)
	}
	return b, nil
}

func findCredentials(ctx context.Context, provider aws.CredentialsProvider) error {
	timed, cancel := context.WithTimeout(ctx, defaultStall)
	defer cancel()
	_, err := provider.Retrieve(timed)
	if err == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w: found no credentials, so set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE (%s)", ErrDenied, err.Error())
}

func newClient(settings aws.Config, p patience) *s3.Client {
	return s3.NewFromConfig(settings, func(o *s3.Options) {
		// Stores other than Amazon's seldom have a host name for each bucket, and many refuse the newer checksums.
		o.UsePathStyle = o.BaseEndpoint != nil
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		o.ContinueHeaderThresholdBytes = -1 // it would cost each part a round trip
		o.Retryer = retry.NewStandard(func(r *retry.StandardOptions) {
			r.MaxAttempts, r.MaxBackoff, r.RateLimiter = attempts, p.longestPause, ratelimit.None
			r.Backoff = retry.BackoffDelayerFunc(func(attempt int, _ error) (time.Duration, error) { return p.pause(attempt), nil })
			r.Retryables = append(r.Retryables, retry.IsErrorRetryableFunc(func(err error) aws.Ternary { return aws.BoolTernary(isPassing(err)) }))
		})
	})
}

// greet lists, since a key that is limited to the prefix may not ask about the bucket.
func (b *Bucket) greet(ctx context.Context) error {
	_, err := b.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: b.name, Prefix: &b.prefix, MaxKeys: aws.Int32(1)})
	return err
}

// Sub returns a folder within this one.
func (b *Bucket) Sub(folder string) *Bucket {
	return &Bucket{b.store, b.prefix + strings.TrimSuffix(folder, "/") + "/"}
}

// URL returns that of an object, or of the folder itself if the name is empty.
func (b *Bucket) URL(name string) string {
	return strings.TrimSuffix(scheme+*b.name+"/"+b.prefix+name, "/")
}

func (b *Bucket) key(name string) *string { return new(b.prefix + name) }
