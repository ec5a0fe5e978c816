"""Telling a body from the code that the interpreter runs in the middle of it.

Signal handlers, finalizers, the garbage collector's callbacks and trace functions run on the body's stack, as if it had
called them. Python marks none of their frames, but it gives each kind arguments that no body would pass, and it says
when the collector is at work.
"""

import dis
import functools
import gc
import inspect
import itertools
import queue
import re
import signal
import sys
import weakref
from collections.abc import Iterator
from traceback import walk_tb
from types import CodeType, FrameType

from . import _native

_TRACE_EVENTS = {"call", "line", "return", "exception", "opcode", "c_call", "c_return", "c_exception"}
# What the interpreter and its C functions raise with no message, or at any instruction.
_INTERPRETERS_ERRORS = (GeneratorExit, StopIteration, StopAsyncIteration, MemoryError, RecursionError, queue.Empty)
# These cannot fail.
_HARMLESS_INSTRUCTIONS = {"RESUME", "JUMP_BACKWARD"}
# A generator or a coroutine stands at one of these when `throw` or `close` reaches it. From Python 3.13 it may also
# stand at RESUME, but that is where most injected exceptions arrive.
_SUSPENDING_INSTRUCTIONS = {"RETURN_GENERATOR", "POP_TOP", "YIELD_VALUE", "SEND", "CLEANUP_THROW"}
_SUSPENDABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
# These call nothing, but may drop an object's last reference.
_DROPPING_INSTRUCTIONS = {"POP_TOP", "STORE_FAST", "DELETE_FAST", "STORE_DEREF", "DELETE_DEREF"}

gc.callbacks.append(_native.note_collection)


def interrupts_caller(frame: FrameType) -> bool:
    """Whether the interpreter began this running frame of its own accord."""
    return _is_callback(frame) or _is_finalizer(frame)


def find_interruption(error: BaseException, outer: BaseException | None) -> BaseException | None:
    """The exception that came from outside a body, if the body's `error` is one or has come of one.

    `outer` was being handled before the body began.
    """
    for link in _history(error, outer):
        is_request_to_stop = not isinstance(link, Exception | GeneratorExit)
        if is_request_to_stop or _is_injected(link) or any(_is_callback(frame) for frame in _callees(link)):
            return link
    return None


def _is_injected(error: BaseException) -> bool:
    """`PyThreadState_SetAsyncExc` takes only a class, and its exception begins where no `raise` is."""
    place = error.__traceback__
    while place and place.tb_next:
        place = place.tb_next
    if place is None or isinstance(error, _INTERPRETERS_ERRORS):
        return False
    code = place.tb_frame.f_code
    instruction = _instruction(code, place.tb_lasti)
    is_thrown_in = code.co_flags & _SUSPENDABLE and instruction in _SUSPENDING_INSTRUCTIONS
    if is_thrown_in or instruction in (None, "RAISE_VARARGS", "RERAISE"):
        return False
    return instruction in _HARMLESS_INSTRUCTIONS or not error.args


def _instruction(code: CodeType, offset: int) -> str | None:
    """None in the frames that Cython and some C modules make up, whose code is a stub or all zeros."""
    is_real = len(code.co_code) > 6 and any(code.co_code) and 0 <= offset < len(code.co_code)
    return dis.opname[code.co_code[offset]] if is_real else None


def _callees(error: BaseException) -> Iterator[FrameType]:
    """The frames that it has left. The first of a traceback is the one that caught it."""
    return (frame for frame, _ in itertools.islice(walk_tb(error.__traceback__), 1, None))


def _history(error: BaseException | None, outer: BaseException | None = None) -> Iterator[BaseException]:
    due, seen = [error], {id(None), id(outer)}
    while due:
        link = due.pop()
        if link is not None and id(link) not in seen:
            seen.add(id(link))
            yield link
            due += [link.__context__, link.__cause__]
            if isinstance(link, BaseExceptionGroup):
                due += link.exceptions


def _arguments(frame: FrameType) -> list[object]:
    """The positional ones, as they are now."""
    code, variables = frame.f_code, frame.f_locals
    named = [variables.get(name) for name in code.co_varnames[: code.co_argcount]]
    has_rest = code.co_flags & inspect.CO_VARARGS
    rest = variables.get(code.co_varnames[code.co_argcount + code.co_kwonlyargcount]) if has_rest else None
    return [*named, *rest] if type(rest) is tuple else named


def _is_callback(frame: FrameType) -> bool:
    """A signal's handler or a trace function, which are given the frame that they interrupt."""
    caller = frame.f_back
    if caller is None:
        return False
    for first, second in itertools.pairwise(_arguments(frame)):
        is_handler = second is caller and (issubclass(type(first), int) or _names_signal(first))
        is_tracer = first is caller and type(second) is str and second in _TRACE_EVENTS
        if is_handler or is_tracer:
            return True
    return _is_handler_without_its_frame(frame)


def _names_signal(value: object) -> bool:
    return type(value) is str and value in signal.Signals.__members__


def _is_handler_without_its_frame(frame: FrameType) -> bool:
    """Some begin with `del signum, frame`, and some walk up the stack by that variable."""
    code, variables = frame.f_code, frame.f_locals
    parameters = code.co_varnames[: code.co_argcount + bool(code.co_flags & inspect.CO_VARARGS)]
    has_deleted = any(name not in variables for name in parameters)
    is_marked = any(type(argument) is FrameType or _names_signal(argument) for argument in _arguments(frame))
    numbers = {argument for argument in _arguments(frame) if type(argument) in (int, signal.Signals)}
    if len(parameters) >= 2 and parameters[-1].endswith("frame") and parameters[-1] not in variables:
        # A body may delete a data frame too, but that follows no signal's number.
        number = variables.get(parameters[-2], signal.SIGINT if re.search("sig|num|^_", parameters[-2]) else None)
        if type(number) in (int, signal.Signals) and number in signal.valid_signals():
            return True
    suspects = signal.valid_signals() if has_deleted or is_marked else signal.valid_signals() & numbers
    return any(_code_of(signal.getsignal(number)) is code for number in suspects)


def _code_of(function: object) -> CodeType | None:
    while isinstance(function, functools.partial):
        function = function.func
    return getattr(function, "__code__", None) or getattr(getattr(function, "__call__", None), "__code__", None)  # noqa: B004


def _is_finalizer(frame: FrameType) -> bool:
    """Or a callback of the collector's. The exceptions of these go nowhere."""
    caller = frame.f_back
    if frame.f_code.co_name == "__del__" or _native.is_collecting_in(caller):
        return True
    if caller and _instruction(caller.f_code, caller.f_lasti) in _DROPPING_INSTRUCTIONS:
        return True
    closings = (link.__traceback__ for link in _history(sys.exception()) if isinstance(link, GeneratorExit))
    if any(traceback and traceback.tb_frame is frame for traceback in closings):
        return True
    last = next(reversed(_arguments(frame)), None)
    is_dead_reference = issubclass(type(last), weakref.ref) and weakref.ref.__call__(last) is None  # type: ignore[arg-type]
    return is_dead_reference or (type(last) is dict and last.keys() >= {"generation", "uncollectable"})
