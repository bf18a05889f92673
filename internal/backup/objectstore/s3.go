package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// objectTimeout bounds one transfer or deletion together with the library's retries.
	objectTimeout = 5 * time.Minute
	// downloadAttemptCount covers failures in a response's body, which the library does not retry.
	downloadAttemptCount = 3
)

type bucketStore struct {
	client *minio.Client
	bucket string
	// prefix is empty or ends with a slash.
	prefix string
}

func openBucket(bucketAndPrefix, endpoint string) (Store, error) {
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	if bucket == "" || strings.ContainsAny(bucket, ":@") {
		return nil, errors.New("expected s3://BUCKET/PREFIX, without a port or credentials; set the service with --s3-endpoint")
	}
	if prefix = strings.Trim(path.Clean("/"+prefix), "/"); prefix != "" {
		prefix += "/"
	}
	service, err := url.Parse(cmp.Or(endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || service.Scheme != "http" && service.Scheme != "https" || service.User != nil || strings.Trim(service.Path, "/") != "" {
		// The value is left out because it may contain a password.
		return nil, errors.New("the S3 endpoint must be http://HOST[:PORT] or https://HOST[:PORT], without a path or credentials")
	}
	chain := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if value, err := chain.GetWithContext(nil); err != nil || value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return nil, errors.New("found no S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE")
	}
	transport, err := minio.DefaultTransport(service.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(service.Host, &minio.Options{
		Creds: chain, Transport: queryTransport{transport}, Secure: service.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint=%s: %w", service, err)
	}
	return &bucketStore{client: client, bucket: bucket, prefix: prefix}, nil
}

func (s *bucketStore) FormatPath(name string) string {
	return "s3://" + s.bucket + "/" + s.prefix + name
}

func (s *bucketStore) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: operation, Path: s.FormatPath(name), Err: err}
}

func (s *bucketStore) Put(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	// The service checks the MD5, so the signature need not cover the content too.
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(content), int64(len(content)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true})
	return s.wrapError("put", name, err)
}

func (s *bucketStore) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return nil, s.wrapError("get", name, err)
		}
		content, err := readContent(body, info.Size, maxBytes)
		_ = body.Close()
		if err == nil || errors.Is(err, ErrTooLarge) || attempt == downloadAttemptCount {
			return content, s.wrapError("get", name, err)
		}
	}
}

func (s *bucketStore) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	if directory != "" {
		directory += "/"
	}
	return func(yield func(Object, error) bool) {
		for info := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + directory, Recursive: true}) {
			if info.Err != nil {
				yield(Object{}, s.wrapError("list", directory, info.Err))
				return
			}
			// Consoles represent a directory as an empty object whose key ends with a slash.
			if !strings.HasSuffix(info.Key, "/") && !yield(Object{Name: strings.TrimPrefix(info.Key, s.prefix), SizeBytes: info.Size}, nil) {
				return
			}
		}
		// The library ends a cancelled listing without an error.
		if ctx.Err() != nil {
			yield(Object{}, ctx.Err())
		}
	}
}

func (s *bucketStore) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	return s.wrapError("delete", name, s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
}
