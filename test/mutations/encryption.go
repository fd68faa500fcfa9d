package main

// encryptionMutations break encryption at rest.
var encryptionMutations = []mutation{
	{32, "a block whose key is missing counts as damaged",
		one("stream/block.go", "return nil, ErrNoKey", "return nil, ErrBadBlock")},
	{32, "a reader without the key gives the ciphertext",
		one("stream/block.go", "err != nil || hasKey == (", "err != nil || !hasKey || hasKey == (")},
	{32, "a reader without the key reports the replica",
		one("stream/client/read.go", "!errors.Is(err, stream.ErrNoKey)", "!errors.Is(nil, stream.ErrNoKey)")},
	{32, "a manager leads without the master key",
		one("stream/manager/standby.go", "s.openKeys()\n\tif err != nil", "s.openKeys()\n\tif err != nil && false")},
	{32, "a rotation leaves the earlier data keys under the former master key",
		one("stream/keyring/keyring.go", "range r.keys {\n\t\tk.wrapped =", "range r.keys[len(r.keys)-1:] {\n\t\tk.wrapped =")},
	{32, "a backup holds ciphertext, and so needs the master key",
		one("stream/client/stored.go", "stored.Key.Decrypt(stored.Rest[:good], stored.At)", "")},

	{32, "blocks are stored in the clear",
		one("stream/key.go", "s.XORKeyStream(dst, src)", "copy(dst, src)")},
	{32, "every offset has the same keystream",
		one("stream/key.go", "uint64(offset/aes.BlockSize))", "0)")},
	{32, "a copy of the cluster gives an extent the same key",
		one("stream/keyring/keyring.go", "{uint64(id), stamp, uint64(id) | secondHalf, stamp}", "{uint64(id), 0, uint64(id) | secondHalf, 0}")},
}
