// Strake is a self-hosted blob, table and queue store that speaks the Azure Storage REST API.
package main

import (
	"os"

	"strake/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }
