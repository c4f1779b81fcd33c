"""Runs drills side by side, and prints each in a few lines. A round is `name:drill:binary:cores:holds:OFF ...`."""
import math, os, re, subprocess, sys
flags = sys.argv[1].split()
count = '/tmp/lab-round'
n = int(open(count).read()) if os.path.exists(count) else 0
open(count, 'w').write(str(n + 1))
if n + 2 >= len(sys.argv): sys.exit()
here, first, runs = os.path.dirname(os.path.abspath(__file__)), 0, []
flags += [it for it in sys.argv[n + 2].split() if it[0] == '-']
specs = [it for it in sys.argv[n + 2].split() if it[0] != '-']
spare = (32 - sum(3 * int(s.split(':')[3]) for s in specs)) // len(specs)
for spec in specs:
    name, drill, binary, cores, holds, off = spec.split(':')
    width = 3 * int(cores) + min(spare, 8)
    command = ['taskset', '-c', f'{first}-{first + width - 1}', 'python3', f'{here}/benchmarks/drills', *drill.split(','), '--holds', holds, '--cores-per-node', cores,
               '--binary', f'{here}/../{binary}/target/release/flotilla', '--verbose', *flags]
    if not os.environ.get('OWN_GENERATOR'): command += ['--generator', f'{here}/target/release/flotilla']
    if '/' in off:
        one = lambda it: ' '.join(command).replace('../candidate/', '../start/' if it == 'released' else '../candidate/')
        command = ['sh', '-c', '; '.join(f"printf 'off={it} '; OFF={it} {one(it)} --away=3 --back=3 2>&1 | grep -oE 'stall [0-9]+|[0-9]+ errors|FAILED|.*Error.*' | xargs" for it in off.split('/') if it)]
    runs.append((name, subprocess.Popen(command, stdout=open(f'/tmp/lab-{first}', 'w'), stderr=subprocess.STDOUT, env=os.environ | {'OFF': off}), first))
    first += width
digit = lambda v: '0123456789abcdefghijklmnopqrstuvwxyz#'[min(36, round(v))]
for name, process, first in runs:
    process.wait()
    text = open(f'/tmp/lab-{first}').read()
    rows = [[list(map(int, c.split())) for c in l.split('|')] for l in text.splitlines() if re.match(r'\s+\d+ \d+ \d+ \d+ \|', l)]
    out = [name + ' ' + ' '.join(re.sub(r' \| target.*|return-\S+ |failure: longest|writes/s on.*window.s| after| at most| called', '', l) for l in text.splitlines() if l[:1].isalpha() and not l.startswith('measuring'))]
    out += [' '.join(f'{k}={v}' for k, v in re.findall(r"limit `(\w+)`[^']*': (\d+)", text)) + ' err@' + ','.join(str(r[0][0]) for r in rows if r[0][3])[:50]]
    if rows:
        out += ['p99/5 ' + ''.join(digit(r[0][2] / 5) for r in rows)]
        step = math.ceil(len(rows) * len(specs) / 130)
        for label, get in [('p50', lambda r: r[0][1]), ('cpu/10', lambda r: max(r[1][:2]) / 10), ('MB/5', lambda r: r[7][2] / 5), ('vis/3k', lambda r: r[4][0] / 3), ('cpu3', lambda r: r[1][2] / 10), ('lead3', lambda r: r[3][2] / 1000)]:
            out += [label + ' ' + ''.join(digit(sum(map(get, rows[i:i + step])) / len(rows[i:i + step])) for i in range(0, len(rows), step))]
    print('\n'.join(out)[:1980 // len(specs) - 1])
