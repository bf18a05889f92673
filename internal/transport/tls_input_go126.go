//go:build !go1.27

package transport

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

func getSessionInput(session *tls.Conn) *sessionInput {
	return &sessionInput{
		ciphertext: getSessionField[bytes.Buffer](session, "rawInput"),
		handshake:  getSessionField[bytes.Buffer](session, "hand"),
		plaintext:  getSessionField[bytes.Reader](session, "input"),
	}
}

func getSessionField[T any](session *tls.Conn, name string) *T {
	field := reflect.ValueOf(session).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
