// Package iofunc lets a function stand where package io wants an interface.
package iofunc

// Writer is an [io.Writer] that calls itself.
type Writer func(p []byte) (int, error)

func (f Writer) Write(p []byte) (int, error) { return f(p) }

// Reader is an [io.Reader] that calls itself.
type Reader func(p []byte) (int, error)

func (f Reader) Read(p []byte) (int, error) { return f(p) }
