package rpc

import (
	"errors"
	"fmt"
)

// Code classifies a failure, and survives the trip between nodes. Every failure
// but Unknown promises that the request was not applied.
type Code uint8

// The numbers are part of the wire format.
const (
	OK          Code = 0  // There was no failure.
	Unknown     Code = 1  // The request may have been applied, or may yet be.
	Unreachable Code = 2  // The request never left this node, or never reached the node that it names.
	Busy        Code = 3  // The receiver is shedding load.
	Unavailable Code = 4  // The receiver cannot do this at present.
	NotLeader   Code = 5  // The receiver is not the leading coordinator.
	NotOwner    Code = 6  // The receiver does not serve that range at that epoch.
	Fenced      Code = 7  // A later epoch has superseded the caller's.
	Stale       Code = 8  // The caller acted on knowledge that is out of date.
	NotFound    Code = 9  // The receiver has no such thing.
	Invalid     Code = 10 // The request can never succeed.
	Corrupt     Code = 11 // Stored bytes failed their checksum.
	Full        Code = 12 // There is no disk space for it.
	Refused     Code = 13 // The receiver considered it, and the message is its answer.
	Expired     Code = 14 // Its deadline passed before it could be applied.
	TooLarge    Code = 15 // Its answer needs more memory than the caller has set aside.
)

// Error is a failure with a Code.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }

// Errorf makes an Error. It does not wrap its arguments, so the code of an
// inner failure cannot leak through an outer one.
func Errorf(code Code, format string, args ...any) error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

// CodeOf classifies err. An error without a code counts as Unknown, and nil as OK.
func CodeOf(err error) Code {
	if err == nil {
		return OK
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Unknown
}

// NotApplied reports whether err proves that the request had no effect.
func NotApplied(err error) bool { return err != nil && CodeOf(err) != Unknown }
