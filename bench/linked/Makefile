# Builds the workloads against the Holdfast that pkg-config finds. `bench/linked/build` installs one, and comes here.

OUT ?= .
PROGRAMS ?= trees queues orders timers accounts
CXXFLAGS ?= -O2 -g -Wall -Wextra
HEADERS := $(wildcard *.hpp harness/*.hpp) $(shell find "$$(pkg-config --variable=prefix holdfast)/include" -name 'holdfast*.h*')
HARNESS := $(patsubst harness/%.cpp,$(OUT)/objects/%.o,$(wildcard harness/*.cpp))
# The library is also looked for beside the program, so that the two can be copied to another machine.
LDFLAGS += -pthread -Wl,-rpath,'$$ORIGIN'
PACKAGE = holdfast

.PHONY: all
.SECONDARY:

all: $(addprefix $(OUT)/,$(PROGRAMS))

$(OUT)/trees: private PACKAGE = holdfast-plain

$(OUT)/objects/%.o: harness/%.cpp $(HEADERS)
	@mkdir -p $(@D)
	g++ -std=c++20 $(CXXFLAGS) $$(pkg-config --cflags holdfast) -c $< -o $@

$(OUT)/%: %.cpp $(HARNESS) $(HEADERS)
	g++ -std=c++20 $(CXXFLAGS) $< $(HARNESS) $(LDFLAGS) $$(pkg-config --cflags --libs $(PACKAGE)) -o $@
