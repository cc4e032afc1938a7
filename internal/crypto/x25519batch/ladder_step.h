// The step of RFC 7748, section 5, for the ladderState at DI. The including file defines the arithmetic.

#define U_1 ladderState_x1(DI)
#define X_2 ladderState_x2(DI)
#define Z_2 ladderState_z2(DI)
#define X_3 ladderState_x3(DI)
#define Z_3 ladderState_z3(DI)
#define T_A ladderState_a(DI)
#define T_B ladderState_b(DI)
#define T_C ladderState_c(DI)
#define T_D ladderState_d(DI)
#define T_AA ladderState_aa(DI)
#define T_BB ladderState_bb(DI)
#define T_E ladderState_e(DI)

#define LADDER_STEP \
	SWAP(X_2, X_3); \
	SWAP(Z_2, Z_3); \
	ADD(T_A, X_2, Z_2); \
	SUBTRACT(T_B, X_2, Z_2); \
	ADD(T_C, X_3, Z_3); \
	SUBTRACT(T_D, X_3, Z_3); \
	SQUARE(T_AA, T_A); \
	SQUARE(T_BB, T_B); \
	MULTIPLY(T_D, T_D, T_A); \
	MULTIPLY(T_C, T_C, T_B); \
	SUBTRACT(T_E, T_AA, T_BB); \
	MULTIPLY(X_2, T_AA, T_BB); \
	ADD(T_A, T_D, T_C); \
	SUBTRACT(T_B, T_D, T_C); \
	ADD_A24_TIMES(Z_2, T_AA, T_E); \
	SQUARE(T_B, T_B); \
	SQUARE(X_3, T_A); \
	MULTIPLY(Z_2, Z_2, T_E); \
	MULTIPLY(Z_3, T_B, U_1)
