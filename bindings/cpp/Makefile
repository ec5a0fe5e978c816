# Builds the compiler pass and the runtime for plain pointers, and installs them with
# everything else that a C or C++ program needs.
# The top-level `make install` comes here once cargo has built the rest.

PREFIX ?= /usr/local
# Where cargo left holdfast and libholdfast.so, and where this file's own products go.
BUILT ?= ../../target/release
OUT ?= $(BUILT)/plain

CXXFLAGS ?= -O2 -g -Wall -Wextra
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' ../../Cargo.toml)
HEADERS := $(wildcard plain/*.hpp plain/runtime/*.hpp plain/stand_ins/*) $(wildcard ../../include/*.h* ../../include/holdfast/*.hpp)
POLICY := plain/abi.hpp $(wildcard plain/policy/*.hpp)
objects_in = $(patsubst plain/%.cpp,$(OUT)/%.o,$(wildcard plain/$(1)/*.cpp))
# A plugin fits one build of GCC: this one. It is made again when that changes.
GXX ?= g++
GCC_PLUGINS = $(shell $(GXX) -print-file-name=plugin)
PASS := $(OUT)/holdfast_plain_gcc.so
TO := $(abspath $(DESTDIR)$(PREFIX))

# $(call configure,FILE,FOLDER) installs a file of package/.
configure = install -d "$(TO)/lib/$(2)" && sed 's|@PREFIX@|$(abspath $(PREFIX))|; s|@VERSION@|$(VERSION)|' package/$(1) >"$(TO)/lib/$(2)/$(1)"

.PHONY: install install-library install-plain FORCE

# An earlier installation's pass and runtime would not fit the new headers.
install: install-library
	rm -rf "$(TO)/lib/holdfast/"holdfast_plain* "$(TO)/lib/libholdfast_plain.a" "$(TO)/lib/pkgconfig/holdfast-plain.pc"
	@$(MAKE) --no-print-directory install-plain || echo "Holdfast is installed, but without plain pointers for $(GXX); see above." >&2

install-library:
	install -D -t "$(TO)/bin" "$(BUILT)/holdfast" $(wildcard $(BUILT)/holdfast-tools)
	install -D -t "$(TO)/lib" "$(BUILT)/libholdfast.so"
	cd ../.. && for file in $$(find include -type f); do install -D -m 644 $$file "$(TO)/$$file" || exit; done
	$(call configure,holdfast.pc,pkgconfig)
	$(call configure,HoldfastConfig.cmake,cmake/Holdfast)
	$(call configure,HoldfastConfigVersion.cmake,cmake/Holdfast)

install-plain: $(OUT)/libholdfast_plain.a $(PASS)
	install -D -m 644 -t "$(TO)/lib" $(OUT)/libholdfast_plain.a
	install -D -t "$(TO)/lib/holdfast" $(PASS)
	$(call configure,holdfast-plain.pc,pkgconfig)

$(OUT)/compiler: FORCE
	@test "$$(uname -m)" = x86_64 || { echo "plain pointers need x86-64" >&2; exit 1; }
	@test -e "$(GCC_PLUGINS)/include/gcc-plugin.h" || \
	  { echo "plain pointers need the plugin headers of $(GXX); \`scripts/need gcc-pass\` installs them" >&2; exit 1; }
	@mkdir -p $(OUT)/gcc $(OUT)/policy $(OUT)/runtime
	@$(GXX) -v 2>&1 | cmp -s - $@ || $(GXX) -v >$@ 2>&1

$(PASS): $(call objects_in,gcc) $(call objects_in,policy)
	$(GXX) -shared $^ -o $@

$(OUT)/gcc/%.o: plain/gcc/%.cpp plain/gcc/pass.hpp $(POLICY) $(OUT)/compiler
	$(GXX) -std=c++17 -fPIC -fno-rtti -isystem "$(GCC_PLUGINS)/include" $(CXXFLAGS) -g0 -c $< -o $@

$(OUT)/policy/%.o: plain/policy/%.cpp $(POLICY) $(wildcard plain/stand_ins/*) $(OUT)/compiler
	$(GXX) -std=c++17 -fPIC $(CXXFLAGS) -g0 -c $< -o $@

$(OUT)/libholdfast_plain.a: $(call objects_in,runtime)
	rm -f $@
	$(AR) rcs $@ $^

# Never with LTO, which would let the pass at the runtime itself. Nor with a section for each function: a linker could
# then fold those with the same code, and stand-ins go by address.
$(OUT)/runtime/%.o: plain/runtime/%.cpp $(HEADERS) $(OUT)/compiler
	$(GXX) -std=c++17 -fPIC -fno-semantic-interposition -I../../include $(CXXFLAGS) $(WITH_PASS) -fno-lto -fno-function-sections -c $< -o $@

INSTRUMENTED := $(patsubst %,$(OUT)/runtime/%.o,library numbers formats clocks)
$(INSTRUMENTED): $(PASS)
$(INSTRUMENTED): private WITH_PASS = -fplugin=$(PASS) -fno-builtin -fno-tree-loop-distribute-patterns
