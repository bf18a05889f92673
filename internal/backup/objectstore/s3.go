package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const defaultEndpoint = "https://s3.amazonaws.com"

type bucketStore struct {
	client *minio.Client
	bucket string
	// prefix is empty or ends with a slash.
	prefix       string
	hasConnected atomic.Bool
}

func openBucket(bucketAndPrefix, endpoint string) (Store, error) {
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	if bucket == "" || strings.ContainsAny(bucket, ":@") {
		return nil, errors.New("expected s3://BUCKET/PREFIX, without a port or credentials; set the service with --s3-endpoint")
	}
	// Each request would fail with an error that cannot be told from a failed connection.
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("bucket=%q: %w", bucket, err)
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
	store, dial := &bucketStore{bucket: bucket, prefix: prefix}, transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		store.hasConnected.Store(true)
		return stallConn{conn}, nil
	}
	// The library corrects the bucket's region in its second attempt.
	store.client, err = minio.New(service.Host, &minio.Options{
		Creds: chain, Transport: transport, Secure: service.Scheme == "https", MaxRetries: 2,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("S3 endpoint=%s: %w", service, err)
	}
	return store, nil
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
	return s.wrapError("put", name, s.putObject(ctx, name, content, minio.PutObjectOptions{}))
}

func (s *bucketStore) PutIfAbsent(ctx context.Context, name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := s.putObject(ctx, name, content, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return nil
	}
	return s.wrapError("put", name, err)
}

func (s *bucketStore) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart = true
	// The service checks the MD5, so the signature need not cover the content too.
	options.SendContentMd5 = true
	options.DisableContentSha256 = true
	return s.retryOperation(ctx, func(ctx context.Context, _ func()) error {
		_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(content), int64(len(content)), options)
		return err
	})
}

func (s *bucketStore) Get(ctx context.Context, name string, maxBytes int64) (content []byte, err error) {
	err = s.retryOperation(ctx, func(ctx context.Context, _ func()) error {
		body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		content, err = readContent(body, info.Size, maxBytes)
		return err
	})
	return content, s.wrapError("get", name, err)
}

func (s *bucketStore) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	if directory != "" {
		directory += "/"
	}
	return func(yield func(Object, error) bool) {
		options := minio.ListObjectsOptions{Prefix: s.prefix + directory, Recursive: true}
		err := s.retryOperation(ctx, func(ctx context.Context, restartTimeout func()) error {
			for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
				if info.Err != nil {
					return info.Err
				}
				restartTimeout()
				// Consoles represent a directory as an empty object whose key ends with a slash.
				if !strings.HasSuffix(info.Key, "/") &&
					!yield(Object{Name: strings.TrimPrefix(info.Key, s.prefix), SizeBytes: info.Size}, nil) {
					return nil
				}
				options.StartAfter = info.Key
			}
			// The library ends a cancelled listing without an error.
			return ctx.Err()
		})
		if err != nil {
			yield(Object{}, s.wrapError("list", directory, err))
		}
	}
}

func (s *bucketStore) Delete(ctx context.Context, name string) error {
	return s.wrapError("delete", name, s.retryOperation(ctx, func(ctx context.Context, _ func()) error {
		return s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	}))
}
