"""Runs two pieces of code, and prints what the second replaced or hooked outside ringsum.

It looks at every callable in a module, in a module's classes and in a module's tables. To register
a new entry in a table, such as a backend, is no patch.
"""

import signal
import sys
import threading


def look():
    found = {("signal", int(number)): signal.getsignal(number) for number in signal.Signals}
    found["tracers",] = sys.gettrace(), sys.getprofile(), threading.gettrace()
    found["importers",] = (*sys.meta_path, *sys.path_hooks)
    for name, module in [*sys.modules.items()]:
        if name.partition(".")[0] in ("ringsum", "__main__", "__mp_main__") or module is None:
            continue
        for key, value in [*vars(module).items()]:
            if callable(value):
                found[name, key] = value
            table = vars(value) if issubclass(type(value), type) else value
            if table is not value or (type(table) is dict and table is not sys.modules):
                found |= {(name, key, inner): x for inner, x in [*table.items()] if is_code(x)}
    return found


def is_code(value):
    return callable(value) or type(value) in (property, classmethod)


if __name__ == "__main__":
    exec(sys.argv[1], {})
    sys.addaudithook(lambda event, _: event == "sys.addaudithook" and print("an audit hook"))
    before = look()
    exec(sys.argv[2], {})
    after = look()
    for place, value in before.items():
        if after.get(place) is not value and (len(place) > 1 or after[place] != value):
            print(*place)
