//! Plays every script. With `UPDATE_GOLDENFILES=1`, rewrites their output instead of comparing it.

use std::fs;
use std::path::Path;

use quorate_sim::script::Script;

fn play(folder: &str) {
    let scripts = fs::read_dir(Path::new("tests/scripts").join(folder)).expect("the folder exists");
    for script in scripts {
        let path = script.expect("the folder can be read").path();
        println!("{}", path.display());
        goldenscript::run(&mut Script::default(), &path).expect("the script is valid");
        let script = fs::read_to_string(&path).expect("the script can be read");
        play_with(&script, "idle_ping_factor=1");
        play_with(&script, "forecasts=none");
        if script.contains(" undated=all") {
            Script::play(&script.replace(" undated=all", "")).expect("with the rules of version 14");
        }
        if script.contains(" idle_ping_factor=1") {
            Script::play(&script.replace(" idle_ping_factor=1", ""))
                .expect("with the pings that are shipped");
        }
    }
}

/// Busy nodes ping more often than the idle ones of a script, and a disk may decline to forecast. That
/// may change who leads and the order of the answers, but all that the script waits for must still happen, and no promise may break.
fn play_with(script: &str, option: &str) {
    let cluster = format!("\ncluster {option}");
    assert!(script.contains("\ncluster"), "a script has its claim first, and then `cluster`");
    Script::play(&script.replace("\ncluster", &cluster)).expect(option);
}

macro_rules! folders {
    ($($folder:ident),*) => {
        $(
            #[test]
            fn $folder() {
                play(stringify!($folder));
            }
        )*

        #[test]
        fn every_folder_is_played() {
            assert_eq!(fs::read_dir("tests/scripts").unwrap().count(), [$(stringify!($folder)),*].len());
        }
    };
}

folders!(
    basics, catch_up, clocks, confirm, damage, divergence, health, late, leases, placement, recovery, times,
    traps, turns
);
