"""Lets gdb print objects in a Holdfast space. gdb loads this file together with libholdfast.so.

A stopped program cannot fetch anything, so gdb attaches to the cluster itself. It shows what is committed, with the changes of the
selected thread's open try on top (crates/ffi/src/debugger.rs). None of the program's code is run.

gdb has no hook for its reads of memory. So for plain pointers the pages are written into the program's reserved addresses, which a
debugger can use and the program still cannot. All other pages are closed to gdb, so that it fails there and does not read zeros.
`print` then fetches the page, and tries again.
"""

import contextlib
import ctypes
import os
import re
import struct
from collections import deque
from typing import Dict, Iterable, Iterator, List, Optional, Set, Tuple

import gdb
import gdb.xmethod

BASE = 0x2000_0000_0000
END = BASE + (16 << 40)
PAGE = 4096
MAX_PATH_BYTES = 4096
SCRATCH_BYTES = 256 << 10
READ_ONLY = 1
WRITE, ADD, ZERO = range(3)
TIMEOUT_MS = 3000
# How much is brought in ahead, at a stop and around each object that is printed.
PAGES_AHEAD = 256
STACK_PAGES = 16
# Of a container that is printed. A node has its links in its first bytes.
NODES_AHEAD = 500
LINKS_BYTES = 32
MAX_GLOBALS_BYTES = 1 << 20
# The upper three bytes of a word between BASE and END.
ADDRESS_TOP = re.compile(b"[\x20-\x2f]\x00\x00")
CLOSED_ADDRESS = re.compile(r"Cannot access memory at address (0x2[0-9a-f]{11})\b")
# An assignment, a step or a call.
SIDE_EFFECT = re.compile(r"(?<![=!<>])=(?!=)|<<=|>>=|\+\+|(?<! )--|--(?! )|(?<!sizeof)(?<=[\w>)\]])\s*\(")
OPEN_PLAIN_SECTION = "'holdfast::plain::Block::open_'->section_"


def memory(address: int, length: int) -> bytes:
    return bytes(gdb.selected_inferior().read_memory(address, length)) if length else b""


def address_of(symbol: str) -> int:
    return int(gdb.parse_and_eval(f"&{symbol}"))


def addresses_in(data: bytes) -> Iterator[int]:
    ends = (match.end() for match in ADDRESS_TOP.finditer(data))
    return (int.from_bytes(data[end - 8 : end], "little") for end in ends if end % 8 == 0)


def open_sections() -> Iterator[gdb.Value]:
    """The handle of the thread's plain section, and then of each holdfast::Section that the selected frame or a caller has."""
    with contextlib.suppress(gdb.error):
        yield gdb.parse_and_eval(OPEN_PLAIN_SECTION)
    frame = gdb.selected_frame()
    while frame is not None:
        for variable in variables_of(frame):
            if re.fullmatch(r"(const )?holdfast::Section( &)?", str(variable.type.strip_typedefs())):
                with contextlib.suppress(gdb.error):
                    yield variable.value(frame)["handle_"]
        frame = frame.older()


def variables_of(frame: gdb.Frame) -> Iterator[gdb.Symbol]:
    """The innermost first. A frame without debug information has none."""
    with contextlib.suppress(RuntimeError):
        block = frame.block()
        while block is not None and not block.is_static:
            yield from (symbol for symbol in block if symbol.is_variable or symbol.is_argument)
            block = block.superblock


def own_changes() -> List[Tuple[int, int, int, bytes]]:
    """What the selected thread's try has done: each change's kind, address, length or delta, and bytes."""
    for handle in open_sections():
        try:
            log = memory(*struct.unpack("QQ", memory(int(handle), 16)))
        except gdb.error:
            continue
        changes, at = [], 0
        while at < len(log):
            kind, address, number = struct.unpack_from("QQQ", log, at)
            end = at + 24 + (number if kind == WRITE else 0)
            changes.append((kind, address, number, log[at + 24 : end]))
            at = end
        return changes
    return []


def close_all_but(pages: Iterable[int]) -> None:
    """Makes the rest of the space write-only, by gdb's own regions of memory."""
    ours = re.findall(r"^(\d+)\s+y\s+0x00002\w{11} ", gdb.execute("info mem", to_string=True), re.MULTILINE)
    if ours:
        gdb.execute(f"delete mem {' '.join(ours)}", to_string=True)
    start = BASE
    for page in [*sorted(pages), END]:
        if start < page:
            gdb.execute(f"mem {start:#x} {page:#x} wo", to_string=True)
        start = page + PAGE


class Cluster:
    """gdb's own attachment."""

    def __init__(self, library: str, file: bytes) -> None:
        self.library = ctypes.CDLL(library)
        self.library.hf_last_error.restype = ctypes.c_char_p
        self.library.hf_space_bytes.restype = ctypes.c_uint64
        self.space = ctypes.c_void_p()
        self.check(self.library.hf_attach(file, ctypes.byref(self.space)))
        self.library.hf_set_timeout_ms(self.space, TIMEOUT_MS)
        self.end = BASE + self.library.hf_space_bytes(self.space)

    def check(self, status: int) -> None:
        if status != 0:
            raise gdb.GdbError(f"holdfast: cannot read the space: {os.fsdecode(self.library.hf_last_error())}")

    def read(self, address: int, length: int) -> bytearray:
        into = ctypes.create_string_buffer(length)

        @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)
        def body(section: int, _: int) -> int:
            return self.library.hf_read(ctypes.c_void_p(section), ctypes.c_uint64(address), into, ctypes.c_size_t(length))

        self.check(self.library.hf_run(self.space, READ_ONLY, body, None))
        return bytearray(into.raw)

    def close(self) -> None:
        self.library.hf_detach(self.space)


class Space:
    """The space as the selected thread would see it."""

    def __init__(self, library: gdb.Objfile) -> None:
        self.library = library
        self.cluster: Optional[Cluster] = None
        self.changes: Optional[List[Tuple[int, int, int, bytes]]] = None
        # The pages that have been written into the program since it stopped, and for which thread.
        self.shown: Set[int] = set()
        self.thread: Optional[gdb.InferiorThread] = None
        self.scratch_used = 0
        self.print_command: Optional[Print] = None
        gdb.execute("set mem inaccessible-by-default off")
        close_all_but([])
        gdb.selected_inferior().write_memory(address_of("holdfast_is_debugged"), b"\1")
        gdb.events.stop.connect(self.on_stop)
        gdb.events.cont.connect(lambda _: self.close())
        gdb.events.exited.connect(self.on_exit)

    def attached(self) -> Cluster:
        if self.cluster is None:
            file = memory(address_of("holdfast_cluster_file"), MAX_PATH_BYTES).partition(b"\0")[0]
            self.cluster = Cluster(self.library.filename, file)
        return self.cluster

    def read(self, address: int, length: int) -> bytes:
        start, end = address // 8 * 8, (address + length + 7) // 8 * 8
        data = self.attached().read(start, end - start)
        if self.changes is None:
            self.changes = own_changes()
        for kind, at, number, written in self.changes:
            low, high = max(at, start), min(at + (8 if kind == ADD else number), end)
            if low >= high:
                continue
            place = slice(low - start, high - start)
            if kind == ADD:
                data[place] = ((int.from_bytes(data[place], "little") + number) % 2**64).to_bytes(8, "little")
            else:
                data[place] = written[low - at : high - at] if kind == WRITE else bytes(high - low)
        return bytes(data[address - start :][:length])

    def copy_of(self, address: int, of: gdb.Type) -> gdb.Value:
        """A pointer to a copy in the program, since gdb applies an operator only to what has an address there."""
        if of.sizeof > SCRATCH_BYTES:
            raise gdb.GdbError("holdfast: this object is too large for gdb; use `holdfast show`")
        start = self.scratch_used if self.scratch_used + of.sizeof <= SCRATCH_BYTES else 0
        self.scratch_used = start + of.sizeof
        copy = address_of("holdfast_debugger_scratch") + start
        # A breakpoint's condition comes here with no stop.
        self.changes = None
        gdb.selected_inferior().write_memory(copy, self.read(address, of.sizeof))
        return gdb.Value(copy).cast(of.pointer())

    def show(self, addresses: Iterable[int], most: int) -> None:
        """Writes the pages at these addresses into the program, and then the nearest of those that they lead to."""
        try:
            self.write_pages(addresses, most)
        finally:
            close_all_but(self.shown)

    def write_pages(self, addresses: Iterable[int], most: int) -> None:
        waiting = deque(addresses)
        while waiting and most > 0:
            page = waiting.popleft() // PAGE * PAGE
            if page in self.shown or page >= self.attached().end:
                continue
            data = self.read(page, PAGE)
            gdb.selected_inferior().write_memory(page, data)
            self.shown.add(page)
            most -= 1
            waiting.extend(addresses_in(data))
            waiting.append(page + PAGE)

    def forget(self) -> None:
        self.changes, self.thread = None, gdb.selected_thread()
        self.close()

    def close(self) -> None:
        if self.shown:
            self.shown.clear()
            close_all_but([])

    def follow_thread(self) -> None:
        if self.thread != gdb.selected_thread():
            self.forget()

    def fetch_missing(self, complaints: str) -> bool:
        """Fetches the pages that gdb says it could not read, and says whether there were any."""
        missing = {int(address, 16) // PAGE * PAGE for address in CLOSED_ADDRESS.findall(complaints)} - self.shown
        if not missing or not self.library.is_valid() or gdb.selected_thread() is None:
            return False
        self.show(missing, len(missing) + PAGES_AHEAD)
        return not missing.isdisjoint(self.shown)

    def on_stop(self, _: gdb.StopEvent) -> None:
        if not self.library.is_valid():
            return
        self.forget()
        if not has_plain_pointers():
            return
        self.print_command = self.print_command or Print(self)
        try:
            self.show([*addresses_at_hand(), *addresses_in_globals()], PAGES_AHEAD)
        except gdb.GdbError as error:
            print(error)

    def on_exit(self, _: gdb.ExitedEvent) -> None:
        self.close()
        if self.cluster is not None:
            self.cluster.close()
            self.cluster = None

    def printer_for(self, value: gdb.Value) -> Optional["Printer"]:
        if is_ptr(value.type):
            return Printer(f"({value.type}) {int(value['addr_']):#x}")
        if self.print_command and value.type.strip_typedefs().code == gdb.TYPE_CODE_PTR:
            self.show_target(value)
        address = int(value.address or 0)
        if not BASE <= address < END or value.type.code in (gdb.TYPE_CODE_REF, gdb.TYPE_CODE_RVALUE_REF):
            return None
        self.follow_thread()
        pages = range(address // PAGE * PAGE, address + value.type.sizeof, PAGE)
        if self.shown.issuperset(pages):
            return None
        try:
            self.show(pages, len(pages) + PAGES_AHEAD)
        except gdb.GdbError as error:
            return Printer(f"<{error}>")
        # gdb has read `value` already.
        return Printer(value.address.dereference())

    def show_target(self, pointer: gdb.Value) -> None:
        """A front end that shows a pointer may follow it next, and does not use `print`."""
        with contextlib.suppress(gdb.error, gdb.GdbError):
            if BASE <= int(pointer) < END and int(pointer) // PAGE * PAGE not in self.shown:
                self.show([int(pointer), int(pointer) + PAGE], 2)

    def show_nodes(self, first: int) -> None:
        """Depth first, which is about the order in which a container is printed."""
        waiting = [first]
        seen: Set[int] = set()
        while waiting and len(seen) < NODES_AHEAD:
            node = waiting.pop() // 8 * 8
            if node not in seen:
                seen.add(node)
                self.write_pages([node], 1)
                self.write_pages([node + LINKS_BYTES - 1], 1)
                if node + LINKS_BYTES <= self.attached().end:
                    waiting.extend(reversed([*addresses_in(self.read(node, LINKS_BYTES))]))
        close_all_but(self.shown)

    def container_printer(self, value: gdb.Value) -> object:
        """Each of holdfast/containers.hpp prints as the standard container that it derives from."""
        if not is_container(value.type):
            return None
        if BASE <= int(value.address or 0) < END:
            for first in addresses_in(memory(int(value.address), value.type.sizeof)):
                self.show_nodes(first)
        while is_container(value.type):
            value = value[value.type.strip_typedefs().fields()[0]]
        return gdb.default_visualizer(value)


def has_plain_pointers() -> bool:
    """It leaves all of the space closed."""
    close_all_but([BASE])
    try:
        return bool(memory(BASE, 1))
    except gdb.error:
        return False
    finally:
        close_all_but([])


def addresses_at_hand() -> Iterator[int]:
    """Those in the selected thread's registers, and on the top of its stack."""
    frame = gdb.newest_frame()
    words = (frame.read_register(register) for register in frame.architecture().registers("general"))
    yield from (int(word) for word in words if word.type.sizeof == 8 and BASE <= int(word) < END)
    # A function that calls none may keep its variables below the stack pointer.
    first = (int(frame.read_register("sp")) - 128) // PAGE
    for page in range(first, first + STACK_PAGES):
        try:
            yield from addresses_in(memory(page * PAGE, PAGE))
        except gdb.MemoryError:
            return


def addresses_in_globals() -> Iterator[int]:
    """Those in the executable's own variables. A library's sections are listed with its name after them."""
    sections = gdb.execute("info files", to_string=True)
    for start, end in re.findall(r"0x(\w+) - 0x(\w+) is \.(?:data|bss)$", sections, re.MULTILINE):
        first = int(start, 16) // 8 * 8
        yield from addresses_in(memory(first, min(int(end, 16) - first, MAX_GLOBALS_BYTES)))


def is_container(of: gdb.Type) -> bool:
    return re.fullmatch("holdfast::(string|detail::(Placed|Keyed|Linked)<.*>)", of.strip_typedefs().tag or "") is not None


def is_ptr(of: gdb.Type) -> bool:
    return re.fullmatch("holdfast::Ptr<.*>", of.strip_typedefs().tag or "") is not None


class Printer:
    def __init__(self, shown: object) -> None:
        self._shown = shown

    def to_string(self) -> object:
        return self._shown


class PrintOnce(gdb.Command):
    """Used by `print`. It never fails, since gdb would then drop its output, where alone an xmethod says what it could not read."""

    def __init__(self) -> None:
        super().__init__("holdfast-print-once", gdb.COMMAND_OBSCURE)
        self.failure = ""

    def invoke(self, argument: str, from_tty: bool) -> None:
        self.failure = ""
        try:
            # This is gdb's own `print` under its other name.
            gdb.execute(f"call {argument}")
        except gdb.error as error:
            self.failure = str(error)


class Print(gdb.Command):
    """Print the value of an expression, and fetch what it needs of the Holdfast space.
    Usage: print [[OPTION]... --] [/FMT] [EXP]"""

    def __init__(self, space: Space) -> None:
        super().__init__("print", gdb.COMMAND_DATA, gdb.COMPLETE_EXPRESSION)
        self.space, self.once = space, PrintOnce()

    def invoke(self, argument: str, from_tty: bool) -> None:
        self.space.follow_thread()
        while True:
            said = gdb.execute(f"holdfast-print-once {argument}", to_string=True)
            failure = self.once.failure
            if not self.space.fetch_missing(said + failure):
                break
            if SIDE_EFFECT.search(argument):
                failure += "\nholdfast: that memory is fetched now; repeat the command, if its side effects allow"
                break
        # Unlike `print`, `call` is silent about a value of the type void.
        gdb.write(said if said or failure else "void\n")
        if failure:
            raise gdb.GdbError(failure.strip())


class Follow(gdb.xmethod.XMethodWorker):
    """`*p`, `p->` or `p[i]`."""

    def __init__(self, space: Space, target: gdb.Type, method: str) -> None:
        self.space, self.target, self.method = space, target, method

    def get_arg_types(self) -> Optional[gdb.Type]:
        return gdb.lookup_type("long") if self.method == "operator[]" else None

    def get_result_type(self, *_: gdb.Value) -> gdb.Type:
        return self.target.pointer() if self.method == "operator->" else self.target

    def __call__(self, pointer: gdb.Value, index: int = 0) -> gdb.Value:
        copy = self.space.copy_of(int(pointer["addr_"]) + int(index) * self.target.sizeof, self.target)
        return copy if self.method == "operator->" else copy.dereference()


class PtrOperators(gdb.xmethod.XMethodMatcher):
    def __init__(self, space: Space) -> None:
        super().__init__("holdfast::Ptr")
        self.space = space

    def match(self, of: gdb.Type, method: str) -> Optional[Follow]:
        if not is_ptr(of) or method not in ("operator*", "operator->", "operator[]"):
            return None
        return Follow(self.space, of.strip_typedefs().template_argument(0), method)


def register(library: gdb.Objfile) -> None:
    if gdb.selected_inferior().connection.type == "core":
        print("holdfast: a core file holds nothing of the space; `holdfast show` prints what is there now")
        return
    space = Space(library)
    library.pretty_printers.extend([space.printer_for, space.container_printer])
    gdb.xmethod.register_xmethod_matcher(library, PtrOperators(space))


register(gdb.current_objfile())
