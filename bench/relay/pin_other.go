//go:build !linux

package main

import "errors"

func pin(_, _ []int) error { return errors.ErrUnsupported }
