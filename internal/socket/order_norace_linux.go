//go:build !race

package socket

func noteOrder() {}
