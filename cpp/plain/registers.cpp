// The two jumps that C++ cannot write: saving a caller's registers, and returning to it a second time.
#include "transaction.hpp"

#ifndef __x86_64__
#error "plain pointers are implemented for x86-64 only"
#endif

using holdfast::plain::Registers;

extern "C" __attribute__((visibility("hidden"))) std::uint32_t holdfast_plain_begin(std::uint32_t properties,
                                                                                   const Registers *registers) {
  return holdfast::plain::Transaction::mine().begin(properties, *registers);
}

// Pushes a Registers, last field first, under one word of padding that keeps the stack aligned.
asm(R"(
  .pushsection .text
  .globl _ITM_beginTransaction
  .type _ITM_beginTransaction, @function
_ITM_beginTransaction:
  mov (%rsp), %rcx
  lea 8(%rsp), %rdx
  .irp register, rcx, rcx, r15, r14, r13, r12, rbp, rbx, rdx
  push %\register
  .endr
  mov %rsp, %rsi
  call holdfast_plain_begin
  add $72, %rsp
  ret
  .size _ITM_beginTransaction, . - _ITM_beginTransaction

  .globl holdfast_plain_resume
  .hidden holdfast_plain_resume
  .type holdfast_plain_resume, @function
holdfast_plain_resume:
  mov %edi, %eax
  mov 8(%rsi), %rbx
  mov 16(%rsi), %rbp
  mov 24(%rsi), %r12
  mov 32(%rsi), %r13
  mov 40(%rsi), %r14
  mov 48(%rsi), %r15
  mov 56(%rsi), %rcx
  mov (%rsi), %rsp
  jmp *%rcx
  .size holdfast_plain_resume, . - holdfast_plain_resume
  .popsection
)");
