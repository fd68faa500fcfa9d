#!/bin/bash
# slow.sh GIB COMMAND...: runs COMMAND with BASE on an ext4 without a journal, on the emulated disk
here=$(dirname $(readlink -f $0)); W=$(mktemp -d); gcc -O2 -o $W/slowdisk $here/slowdisk.c || exit
touch $W/img; mkdir $W/mnt; $W/slowdisk $W/img $(($1<<30)) & export SLOWPID=$!; shift
until [ -s $W/img ]; do sleep .05; done
L=$(losetup -f --show $W/img); mkfs.ext4 -q ${FEAT:--O ^has_journal} -E nodiscard,lazy_itable_init=1,assume_storage_prezeroed=1 $L; mount -o discard $L $W/mnt
BASE=$W/mnt COSTFILE=$W/img.cost "$@"
umount $W/mnt; losetup -d $L; sleep .2; umount $W/img || kill $SLOWPID; wait; rm -r $W
