# Builds libholdfast_plain.a, and installs it with everything else that a C or C++ program needs.
# The top-level `make install` comes here once cargo has built the rest.

PREFIX ?= /usr/local
# Where cargo left holdfast and libholdfast.so, and where this file's own products go.
BUILT ?= ../target/release
OUT ?= $(BUILT)/plain

CXXFLAGS ?= -O2 -g -Wall -Wextra
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' ../Cargo.toml)
OBJECTS := $(patsubst plain/%.cpp,$(OUT)/%.o,$(wildcard plain/*.cpp))
TO := $(abspath $(DESTDIR)$(PREFIX))

.PHONY: install install-plain

install: $(if $(filter x86_64,$(shell uname -m)),install-plain)
	install -D -t "$(TO)/bin" "$(BUILT)/holdfast"
	install -D -t "$(TO)/lib" "$(BUILT)/libholdfast.so"
	cd .. && for file in $$(find include -type f); do install -D -m 644 $$file "$(TO)/$$file" || exit; done
	install -d "$(TO)/lib/pkgconfig" "$(TO)/lib/cmake/Holdfast"
	for file in package/*; do \
	  case $$file in *.pc) folder=pkgconfig ;; *) folder=cmake/Holdfast ;; esac; \
	  sed 's|@PREFIX@|$(abspath $(PREFIX))|; s|@VERSION@|$(VERSION)|' $$file >"$(TO)/lib/$$folder/$${file##*/}" || exit; \
	done

install-plain: $(OUT)/libholdfast_plain.a
	install -D -m 644 -t "$(TO)/lib" $<

$(OUT)/libholdfast_plain.a: $(OBJECTS)
	$(AR) rcs $@ $^

# Restarting a block returns twice from one call, which a shadow stack would refuse.
$(OUT)/%.o: plain/%.cpp plain/transaction.hpp ../include/holdfast.h ../include/holdfast.hpp
	@mkdir -p $(OUT)
	g++ -std=c++17 -fPIC -fcf-protection=none -I../include $(CXXFLAGS) -c $< -o $@
