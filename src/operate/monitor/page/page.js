// Draws page.json every 2 s. Text from the node goes into text nodes only, never into markup.
'use strict';

const REFRESH_MS = 2000;
const PATIENCE_MS = 5000;
const LONGEST_STEP_MS = 6000;  // Points further apart than this are not joined.
const PLOT = {left: 68, right: 398, top: 8, bottom: 148};

const find = (selector) => document.querySelector(selector);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const element = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);
const shape = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

const rounded = (number) => Number(number.toPrecision(3));

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, rounded(bytes))) / 3));
  return `${rounded(bytes / 1000 ** power)} ${['B', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

const rate = (bytes) => `${size(bytes)}/s`;

// Rounds up, so that a lag is never understated.
function duration(seconds) {
  if (seconds < 1) return `${Math.ceil(seconds * 1000)} ms`;
  const [unit, name] = seconds <= 1000 ? [1, 's'] : seconds <= 10800 ? [60, 'min'] : [3600, 'h'];
  return `${Math.ceil(seconds / unit * 10) / 10} ${name}`;
}

function roundTop(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].find((step) => step * power >= value) * power;
}

// A point is [age in ms, value], oldest first. Where the value is null, the chart is grey.
function plot(points, format, leastTop) {
  const minutes = [2, 5, 10, 30].find((span) => span * 60000 >= (points[0]?.[0] ?? 0)) ?? 60;
  const top = roundTop(Math.max(leastTop, ...points.map(([, value]) => value ?? 0)));
  const x = (age) => PLOT.right - Math.min(1, age / minutes / 60000) * (PLOT.right - PLOT.left);
  const y = (value) => PLOT.bottom - value / top * (PLOT.bottom - PLOT.top);
  const label = (left, down, anchor, text) =>
    shape('text', {x: left, y: down, 'text-anchor': anchor}, text);

  const shapes = [0, top / 2, top].flatMap((value) => [
    shape('path', {class: 'rule', d: `M${PLOT.left},${y(value)}H${PLOT.right}`}),
    label(PLOT.left - 6, y(value) + 4, 'end', value ? format(rounded(value)) : '0')]);
  shapes.push(label(PLOT.left, 166, 'start', `${minutes} min ago`),
              label(PLOT.right, 166, 'end', 'now'));

  const paths = {unknown: '', area: '', line: ''};
  points.slice(1).forEach(([age, value], index) => {
    const [earlierAge, earlier] = points[index];
    const [from, to] = [x(earlierAge), x(age)];
    if (value === null || earlier === null || earlierAge - age > LONGEST_STEP_MS) {
      paths.unknown += `M${from},${PLOT.top}H${to}V${PLOT.bottom}H${from}Z`;
    } else {
      const step = `M${from},${y(earlier)}L${to},${y(value)}`;
      paths.line += step;
      paths.area += `${step}V${PLOT.bottom}H${from}Z`;
    }
  });
  return [...shapes, ...Object.entries(paths).map(([kind, d]) => shape('path', {class: kind, d}))];
}

function drawChart(id, value, remark, points, format, leastTop) {
  find(`#${id} strong`).textContent = value === null ? 'unknown' : format(value);
  find(`#${id} p`).textContent = remark;
  find(`#${id} svg`).replaceChildren(...plot(points, format, leastTop));
}

function drawHost(host, mostBacklog) {
  const hasBacklog = typeof host.backlog === 'number';
  const summary = {silent: 'does not answer', problem: 'has a problem'}[host.condition] ??
      (hasBacklog ? size(host.backlog) : `${host.shards} shard${host.shards === 1 ? '' : 's'}`) +
      ({exposed: ', at risk', slowest: ', slowest'}[host.condition] ?? '');
  return element('div', {class: `host ${host.condition}`, title: host.notes.join('\n')},
      element('b', {}, host.name), host.leads ? ' leads' : '', element('p', {}, summary),
      hasBacklog ? element('meter', {max: mostBacklog, value: host.backlog}) : '');
}

function drawSite(site) {
  site.hosts.sort((a, b) => a.name.localeCompare(b.name, 'en', {numeric: true}));
  const mostBacklog = Math.max(1e6, ...site.hosts.map((host) => host.backlog ?? 0));
  return element('section', {}, element('h2', {}, `Site ${site.name}: ${site.role}`),
      element('div', {class: 'hosts'}, ...site.hosts.map((host) => drawHost(host, mostBacklog))));
}

function drawShard(shard) {
  const node = shard.node === shard.home ? shard.node : `${shard.node}, in place of ${shard.home}`;
  const doubt = shard.serving === null ? 'unknown' : 'NOT served';
  const cells = [shard.databases.join(', '), shard.serving ? node : `${doubt}: ${node}`,
                 `${shard.name} ${shard.handover}`];
  return element('tr', {}, ...cells.map((text) => element('td', {}, text)));
}

function drawWriter(writer) {
  const cells = [writer.database, rate(writer.rate), writer.limit ? rate(writer.limit) : 'none'];
  return element('tr', {}, ...cells.map((text) => element('td', {}, text)));
}

function describeStanding(now) {
  const survival = `Machines: ${now.survival}.`;
  const mirrored = now.mirrored === null ? '' : `, mirrored shards ${now.mirrored}`;
  return `${now.health}: ${now.state}, epoch ${now.epoch}, cut ${now.cut}${mirrored}. ${survival}`;
}

function describeLink(now) {
  return [now.cap === null ? '' : now.cap ? `capped at ${rate(now.cap)}` : 'no cap',
          now.shipped === null ? '' : `${rate(now.shipped)} uncompressed`]
      .filter(Boolean).join('; ');
}

function describeLag(now) {
  if (now.left_behind.length === 0) return now.slowest ? `held back by ${now.slowest}` : '';
  const newest = now.newest_lag === null ? 'unknown' : duration(now.newest_lag);
  return [`${newest} without ${now.left_behind.join(', ')}`, now.keeping]
      .filter(Boolean).join('; ');
}

// Without an outlook nothing is known, and no earlier figure stays on show.
function draw(outlook, points, excuse) {
  const now = outlook ?? {
    health: 'UNKNOWN', headline: excuse, lag: null, backlog: null, wire: null, shipped: null,
    cap: null, progress: '', left_behind: [], problems: [], exposures: [], sites: [], shards: []};
  document.title = `${now.health} · Tidemark`;
  find('#answer').className = now.health;
  find('#headline').textContent = now.headline;
  find('#standing').textContent = outlook ? describeStanding(now) : '';
  find('#problems').replaceChildren(
      ...[...now.problems, ...now.exposures].map((line) => element('li', {}, line)));
  const series = (column) => points.map((point) => [point[0], point[column]]);
  drawChart('lag', now.lag, describeLag(now), series(1), duration, 0.1);
  drawChart('backlog', now.backlog, now.progress, series(2), size, 1e6);
  drawChart('link', now.wire, describeLink(now), series(3), rate, 1e6);
  const writers = now.writers ?? [];
  find('#writers').hidden = writers.length === 0;
  find('#writers tbody').replaceChildren(...writers.map(drawWriter));
  find('#sites').replaceChildren(...now.sites.map(drawSite));
  find('#shards').hidden = now.shards.length === 0;
  find('#shards tbody').replaceChildren(...now.shards.map(drawShard));
}

let last = {points: [], at: 0};

async function refresh() {
  setTimeout(refresh, REFRESH_MS);
  try {
    const data = await (await fetch('page.json', {signal: AbortSignal.timeout(PATIENCE_MS)})).json();
    last = {points: data.points, at: Date.now()};
    find('#where').textContent = `group ${data.group}, as seen by ${data.node}`;
    find('#note').textContent = 'Grey stands for unknown. ' + (data.lookouts.includes(data.node) ?
        '' : `This node watches only while its page is open: see ${data.lookouts.join(' or ')} ` +
             'for the whole last hour.');
    draw(data.outlook, data.points, 'This node has no recent news of its site.');
  } catch {
    const since = Date.now() - last.at;
    draw(null, last.points.map(([age, ...values]) => [age + since, ...values]),
         'This node does not answer, so the lag is unknown.');
  }
}

refresh();
