# Builds the compiler passes and the runtime for plain pointers, and installs them with
# everything else that a C or C++ program needs.
# The top-level `make install` comes here once cargo has built the rest.

PREFIX ?= /usr/local
# sh and zsh leave the tilde of PREFIX=~/.local to make.
override PREFIX := $(patsubst ~/%,$(HOME)/%,$(PREFIX))
ifneq ($(filter-out /%,$(PREFIX) $(DESTDIR))$(word 2,$(DESTDIR)$(PREFIX)),)
$(error PREFIX and DESTDIR must be whole paths from /, with no spaces)
endif
# Where cargo left holdfast and libholdfast.so, and where this file's own products go.
BUILT ?= ../../target/release
OUT ?= $(BUILT)/plain

CXXFLAGS ?= -O2 -g -Wall -Wextra
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' ../../Cargo.toml)
HEADERS := $(wildcard plain/*.hpp plain/runtime/*.hpp plain/stand_ins/*) $(wildcard ../../include/*.h* ../../include/holdfast/*.hpp)
POLICY := plain/abi.hpp $(wildcard plain/policy/*.hpp)
objects_in = $(patsubst plain/%.cpp,$(OUT)/%.o,$(wildcard plain/$(1)/*.cpp))
policy_for = $(patsubst plain/%.cpp,$(OUT)/$(1)/%.o,$(wildcard plain/policy/*.cpp))
# A pass fits one release of its compiler: these. It is made again when that changes.
GXX ?= g++
CLANGXX ?= clang++
GCC_HEADERS = $(shell $(GXX) -print-file-name=plugin)/include
CLANG_HEADERS = $(abspath $(shell $(CLANGXX) -print-resource-dir)/../../../include)
# Programs of both compilers link to one runtime, which either can build.
RUNTIME_BY ?= gcc
TO := $(abspath $(DESTDIR)$(PREFIX))
# gdb runs a library's script unasked only if it lies under this folder.
GDB_AUTO_LOAD ?= /usr/share/gdb/auto-load

# $(call configure,FILE,FOLDER) installs a file of package/.
configure = install -d "$(TO)/lib/$(2)" && sed 's|@PREFIX@|$(abspath $(PREFIX))|; s|@VERSION@|$(VERSION)|' package/$(1) >"$(TO)/lib/$(2)/$(1)"

.PHONY: install install-library install-gdb install-gcc install-clang install-runtime FORCE

# An earlier installation's passes and runtime would not fit the new headers.
install: install-library install-gdb
	rm -rf "$(TO)/lib/holdfast/"holdfast_plain* "$(TO)/lib/libholdfast_plain.a" "$(TO)/lib/pkgconfig/holdfast-plain.pc"
	@by=gcc; lacking=; \
	$(MAKE) --no-print-directory install-gcc || { by=clang; lacking="$(GXX)"; }; \
	! command -v $(CLANGXX) >/dev/null || $(MAKE) --no-print-directory install-clang RUNTIME_BY=$$by || lacking="$$lacking $(CLANGXX)"; \
	for compiler in $$lacking; do echo "Holdfast is installed, but without plain pointers for $$compiler; see above." >&2; done

install-library:
	install -D -t "$(TO)/bin" "$(BUILT)/holdfast" $(wildcard $(BUILT)/holdfast-tools)
	install -D -t "$(TO)/lib" "$(BUILT)/libholdfast.so"
	cd ../.. && for file in $$(find include -type f); do install -D -m 644 $$file "$(TO)/$$file" || exit; done
	$(call configure,holdfast.pc,pkgconfig)
	$(call configure,HoldfastConfig.cmake,cmake/Holdfast)
	$(call configure,HoldfastConfigVersion.cmake,cmake/Holdfast)

# Beside the library gdb finds the script too, and tells the user how to allow it.
install-gdb: SCRIPT = $(abspath $(PREFIX))/lib/libholdfast.so-gdb.py
install-gdb:
	@if [ -n "$(DESTDIR)" ] || [ -w "$(GDB_AUTO_LOAD)" ]; then \
	  rm -f "$(DESTDIR)$(SCRIPT)" && install -v -D -m 644 gdb/holdfast.py "$(DESTDIR)$(GDB_AUTO_LOAD)$(SCRIPT)"; \
	else \
	  install -D -m 644 gdb/holdfast.py "$(SCRIPT)" && \
	  echo "For gdb to print shared objects, add this line to ~/.gdbinit: add-auto-load-safe-path $(SCRIPT)" >&2; \
	fi

install-gcc install-clang: install-%: $(OUT)/holdfast_plain_%.so install-runtime
	install -D -t "$(TO)/lib/holdfast" $<

install-runtime: $(OUT)/libholdfast_plain.a $(OUT)/holdfast_plain.so
	install -D -m 644 -t "$(TO)/lib" $(OUT)/libholdfast_plain.a
	install -D -t "$(TO)/lib/holdfast" $(OUT)/holdfast_plain.so
	$(call configure,holdfast-plain.pc,pkgconfig)

COMPILER = $(if $(filter clang,$(RUNTIME_BY)),$(CLANGXX),$(GXX))
$(OUT)/gcc/% $(OUT)/holdfast_plain_gcc.%: private COMPILER = $(GXX)
$(OUT)/clang/% $(OUT)/holdfast_plain_clang.%: private COMPILER = $(CLANGXX)
$(OUT)/gcc/compiler: private NEEDS = $(GCC_HEADERS)/gcc-plugin.h
$(OUT)/clang/compiler: private NEEDS = $(CLANG_HEADERS)/clang/AST/Decl.h $(CLANG_HEADERS)/llvm/IR/Module.h

$(OUT)/gcc/compiler $(OUT)/clang/compiler $(OUT)/runtime/compiler: $(OUT)/%/compiler: FORCE
	@test "$$(uname -m)" = x86_64 || { echo "plain pointers need x86-64" >&2; exit 1; }
	@for header in $(NEEDS); do test -e $$header || \
	  { echo "plain pointers need the plugin headers of $(COMPILER); \`scripts/need $*-pass\` installs them" >&2; exit 1; }; done
	@mkdir -p $(@D)
	@$(COMPILER) -v 2>&1 | cmp -s - $@ || $(COMPILER) -v >$@ 2>&1

COMPILE = mkdir -p $(@D) && $(COMPILER) -std=c++17 -fPIC $(CXXFLAGS)

$(OUT)/holdfast_plain.so: plain/loader.cpp $(OUT)/runtime/compiler
	$(COMPILE) -shared $< -ldl -o $@

$(OUT)/holdfast_plain_gcc.so: $(call objects_in,gcc) $(call policy_for,gcc)
$(OUT)/holdfast_plain_clang.so: $(call objects_in,clang) $(call policy_for,clang)
$(OUT)/holdfast_plain_gcc.so $(OUT)/holdfast_plain_clang.so:
	$(COMPILER) -shared $^ -o $@

$(OUT)/gcc/%.o: plain/gcc/%.cpp plain/gcc/pass.hpp $(POLICY) $(OUT)/gcc/compiler
	$(COMPILE) -g0 -fno-rtti -isystem "$(GCC_HEADERS)" -c $< -o $@

$(OUT)/clang/%.o: plain/clang/%.cpp $(wildcard plain/clang/*.hpp) $(POLICY) $(OUT)/clang/compiler
	$(COMPILE) -g0 -fno-rtti -DNDEBUG $(addprefix -isystem ,$(filter-out /usr/include,$(CLANG_HEADERS))) -c $< -o $@

$(OUT)/gcc/policy/%.o: plain/policy/%.cpp $(POLICY) $(wildcard plain/stand_ins/*) $(OUT)/gcc/compiler
	$(COMPILE) -g0 -c $< -o $@

$(OUT)/clang/policy/%.o: plain/policy/%.cpp $(POLICY) $(wildcard plain/stand_ins/*) $(OUT)/clang/compiler
	$(COMPILE) -g0 -c $< -o $@

$(OUT)/libholdfast_plain.a: $(call objects_in,runtime)
	rm -f $@
	$(AR) rcs $@ $^

# Never with LTO, which would let the pass at the runtime itself. Nor with a section for each function: a linker could
# then fold those with the same code, and stand-ins go by address.
$(OUT)/runtime/%.o: plain/runtime/%.cpp $(HEADERS) $(OUT)/runtime/compiler | $(OUT)/$(RUNTIME_BY)/compiler
	$(COMPILE) -fno-semantic-interposition -I../../include $(WITH_PASS) -fno-lto -fno-function-sections -c $< -o $@

PASS := $(OUT)/holdfast_plain_$(RUNTIME_BY).so
INSTRUMENTED := $(patsubst %,$(OUT)/runtime/%.o,library numbers formats clocks streams)
$(INSTRUMENTED): $(PASS)
# Unless they are optimised, they call the C++ library for what its headers define.
$(INSTRUMENTED): private WITH_PASS = -O2 -fplugin=$(PASS) -fno-builtin $(if $(filter gcc,$(RUNTIME_BY)),-fno-tree-loop-distribute-patterns)
