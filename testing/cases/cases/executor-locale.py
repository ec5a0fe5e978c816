"""docs/reference/guarantees.md: plain::call touches none of the executor's variables. Two copies of one program run under
different LC_ALL. Each reads a price of 12.50, spelt its own way, by `atof` in a busy call. Every sale must be of 1250 cents,
wherever it runs. The control uses `atomically`."""
from lab import *


def main(turn):
    program = build_plain("executor-locale.cpp", "-std=c++20 -O2")
    shell("mkdir locales && localedef -i de_DE -f UTF-8 locales/de_DE.UTF-8")
    cluster = Cluster(3, homes=3).found()
    copies = [subprocess.Popen([program, cluster.file, "call" if FAULT else "atomically", price], text=True, stdout=subprocess.PIPE,
                               stderr=subprocess.STDOUT, env={**os.environ, "LOCPATH": os.path.abspath("locales"), "LC_ALL": name})
              for name, price in (("C", "12.50"), ("de_DE.UTF-8", "12,50"))]
    outputs = [copy.communicate(timeout=60)[0] for copy in copies]
    say(*outputs)
    counts = [re.search(r"^wrong (\d+), sales (\d+), cents (\d+)", output, re.M) for output in outputs]
    need(all(counts), " and ".join(map(last_line, outputs)))
    wrong = sum(int(count[1]) for count in counts)
    sales, cents = max((int(count[2]), int(count[3])) for count in counts)
    promise(not wrong and cents == 1250 * sales, f"{wrong} of {sales} calls read their price in the executor's locale, and the saved total lacks {1250 * sales - cents} cents")
