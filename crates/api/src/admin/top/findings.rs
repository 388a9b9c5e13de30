//! What stands out in the figures. A finding points at a row that is worth a look, and raises no alarm.

use super::rows::{Load, Process, Top};

/// A load of less than so many milliseconds a second slows nobody, however large its share.
const NOTABLE_CPU_MS: f64 = 20.0;
/// A group stands out from this share of the cluster's load on, or once it takes half a core.
const LARGE_SHARE: f64 = 0.15;
const HALF_A_CORE_MS: f64 = 500.0;
/// A shard is hot with so many times an even share. A cluster of few shards cannot reach that, so most of the load counts too.
const HOT_SHARD: f64 = 8.0;
const MOST_OF_THE_LOAD: f64 = 0.6;
/// A shape is dear if one read of it takes so many milliseconds. An ordinary one takes a hundredth of that.
const DEAR_READ_MS: f64 = 5.0;
/// A disk is slow from this mean time on, in milliseconds.
const SLOW_DISK_MS: f64 = 15.0;
/// An event loop is starved once it is late for this share of the time, and full once it is this busy.
pub(super) const STARVED: f64 = 0.1;
pub(super) const FULL: f64 = 0.85;

/// For a cluster of so many `shards`.
pub fn findings(top: &Top, shards: u16) -> Vec<String> {
    let notable = |loads| <[Load]>::iter(loads).filter(|it| it.cpu_ms >= NOTABLE_CPU_MS);
    let percent =
        |load: &Load| format!("{:.0}% of the load, most of it at {}", 100.0 * load.share, load.node);
    let large = Vec::from_iter(
        notable(&top.groups).filter(|it| it.share >= LARGE_SHARE || it.cpu_ms >= HALF_A_CORE_MS),
    );
    let mut found =
        Vec::from_iter(large.iter().map(|it| format!("The group {} makes {}.", it.name, percent(it))));
    for shape in notable(&top.shapes).filter(|it| it.writes == 0.0 && it.cpu_ms >= DEAR_READ_MS * it.reads) {
        let each = (shape.reads > 0.0)
            .then(|| format!(" Each takes {:.0} ms of a core.", shape.cpu_ms / shape.reads));
        found.push(format!(
            "A dear read makes {}: {}.{}",
            percent(shape),
            shape.name,
            each.unwrap_or_default()
        ));
    }
    let hot = (HOT_SHARD / f64::from(shards)).min(MOST_OF_THE_LOAD);
    for shard in notable(&top.shards).filter(|it| shards > 1 && it.share >= hot) {
        let is_in_it =
            |load: &&Load| load.group.as_ref().is_some_and(|it| it.shard.to_string() == shard.name);
        let cause = top.groups.iter().filter(is_in_it).find(|group| group.share > shard.share / 2.0);
        let cause =
            cause.map_or("No single group explains that".into(), |it| format!("That is mostly {}", it.name));
        found.push(format!("Shard {} of {shards} is hot, with {}. {cause}.", shard.name, percent(shard)));
    }
    found.extend(top.nodes.iter().flat_map(|it| of_process("node", it)));
    found.extend(top.gateways.iter().flat_map(|it| of_process("gateway", it)));
    found
}

/// Nodes that do not answer explain slow and failing calls better than any figure of those that have `answered`.
pub(super) fn of_silence(silent: &[(String, String)], answered: usize) -> Option<String> {
    let ((first, _), count) = (silent.first()?, silent.len());
    let all = count + answered;
    Some(format!("No answer has come from {count} of {all} nodes, such as {first}. See `quorate status`."))
}

/// From 1 on, a disk with these times is slow. One that hangs has a single long access, which hardly moves the mean.
pub(super) fn slowness_of_disk([mean, longest]: [f64; 2]) -> f64 {
    mean.max(longest / 100.0) / SLOW_DISK_MS
}

fn of_process(sort: &str, process: &Process) -> Vec<String> {
    let (name, [busy, late]) = (&process.name, [process.busy, process.late].map(|it| (100.0 * it).round()));
    let mut found = Vec::new();
    if process.busy >= FULL {
        found.push(format!(
            "The {sort} {name} is full: a thread works for {busy}% of the time, and is late for {late}%."
        ));
    } else if process.late >= STARVED {
        found.push(format!(
            "The {sort} {name} is starved: a thread is late for {late}% of the time, and has a core for {busy}%."
        ));
    }
    for (access, times) in [("sync", process.sync_ms), ("cold read", process.cold_read_ms)] {
        if let Some([mean, longest]) = times.filter(|&it| slowness_of_disk(it) >= 1.0) {
            found.push(format!(
                "The disk of {name} is slow: a {access} takes {mean:.0} ms, and up to {longest:.0} ms."
            ));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::super::rows::Group;
    use super::*;

    fn load(name: &str, reads: f64, cpu_ms: f64) -> Load {
        Load { name: name.into(), reads, cpu_ms, share: cpu_ms / 1000.0, node: "n".into(), ..Load::default() }
    }

    #[test]
    fn each_cause_is_named_and_an_even_load_shows_nothing() {
        let process = |name: &str| Process {
            name: name.into(),
            busy: 0.3,
            sync_ms: Some([1.0, 40.0]),
            ..Process::default()
        };
        let ada = |cpu_ms| Load {
            group: Some(Group { id: String::new(), project: String::new(), shard: 7 }),
            ..load("User/ada", 2.0, cpu_ms)
        };
        let told = |change: &dyn Fn(&mut Top)| {
            let (shapes, shards) = (vec![load("lookup", 9000.0, 900.0)], vec![load("7", 50.0, 9.0)]);
            let (nodes, gateways) = (vec![process("n")], vec![process("g")]);
            let mut top = Top { groups: vec![ada(5.0)], shapes, shards, nodes, gateways, ..Top::default() };
            change(&mut top);
            findings(&top, 256).join("\n")
        };
        assert_eq!(told(&|_| ()), "");
        let dear = told(&|top| {
            (top.groups[0], top.shapes[0], top.shards[0]) =
                (ada(800.0), load("query", 2.0, 800.0), load("7", 2.0, 810.0))
        });
        for words in ["User/ada makes 80%", "query. Each takes 400 ms", "That is mostly User/ada"] {
            assert!(dear.contains(words), "{dear}");
        }
        assert!(
            told(&|top| top.shards[0] = load("7", 5000.0, 300.0)).contains("Shard 7 of 256 is hot, with 30%")
        );
        let small = told(&|top| (top.groups[0], top.shards[0]) = (ada(50.0), load("7", 2.0, 50.0)));
        assert!(small.contains("is hot, with 5%") && small.contains("That is mostly User/ada"), "{small}");
        assert!(told(&|top| top.nodes[0].sync_ms = Some([80.0, 90.0])).starts_with("The disk of n is slow"));
        assert!(told(&|top| top.nodes[0].sync_ms = Some([2.0, 4000.0])).starts_with("The disk of n is slow"));
        assert!(told(&|top| top.gateways[0].late = 0.6).starts_with("The gateway g is starved"));
        assert!(told(&|top| top.nodes[0].busy = 0.95).starts_with("The node n is full"));
    }
}
