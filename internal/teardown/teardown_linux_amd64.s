#include "textflag.h"

#define SYS_read 0
#define SYS_dup2 33
#define SYS_clone 56
#define SYS_exit 60
#define SYS_prctl 157
#define SYS_close_range 436
#define CLONE_VM 0x100
#define PR_SET_NAME 15

// func cloneHolder(readDescriptor int, name *[16]byte) int
TEXT ·cloneHolder(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ readDescriptor+0(FP), R12
	MOVQ name+8(FP), R13

	// clone(CLONE_VM, no stack). Without other flags the kernel ignores the remaining arguments.
	MOVQ $CLONE_VM, DI
	XORQ SI, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ    holder
	MOVQ  AX, ret+16(FP)
	RET

holder:
	// The stack belongs to the caller, so this code uses only registers.
	// dup2(readDescriptor, 0)
	MOVQ R12, DI
	XORQ SI, SI
	MOVQ $SYS_dup2, AX
	SYSCALL
	TESTQ AX, AX
	JNZ   exit

	// close_range(1, MaxUint32, 0)
	MOVQ $1, DI
	MOVQ $-1, SI
	XORQ DX, DX
	MOVQ $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNZ   exit

	// prctl(PR_SET_NAME, name)
	MOVQ $PR_SET_NAME, DI
	MOVQ R13, SI
	MOVQ $SYS_prctl, AX
	SYSCALL

	// read(0, nil, 1). Nothing is ever written to the pipe.
	XORQ DI, DI
	XORQ SI, SI
	MOVQ $1, DX
	MOVQ $SYS_read, AX
	SYSCALL

exit:
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP  exit
